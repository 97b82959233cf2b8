package dev.slicerelay.office.outbox;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one business transaction, for {@link Outbox#insertWrite}. Not thread-safe.
 *
 * <p>A value is null, a {@link Reference}, a boolean, a number, a byte array, a collection of values for an array column, or any object
 * whose {@code toString} PostgreSQL accepts, such as a string, a {@link UUID} or a date or time of {@code java.time}.
 */
public final class Write {
    private final String id;
    private final List<Operation> operations = new ArrayList<>();

    /** Creates a write with a random id. */
    public Write() {
        this(UUID.randomUUID().toString());
    }

    /** {@code id} must be unique among all writes of the office's devices. */
    public Write(String id) {
        this.id = id;
    }

    /** The value of {@code column} that the operation with {@code operationIndex} in the write {@code writeId} produces. */
    public record Reference(String writeId, int operationIndex, String column) {}

    public String getId() {
        return id;
    }

    public Operation insertRow(String table) {
        return addOperation("insert", table, "values");
    }

    public Operation updateRow(String table) {
        return addOperation("update", table, "set");
    }

    public Operation deleteRow(String table) {
        return addOperation("delete", table, "set");
    }

    public Operation callFunction(String function) {
        return addOperation("call", function, "arguments");
    }

    private Operation addOperation(String kind, String name, String valueSection) {
        Operation operation = new Operation(operations.size(), valueSection);
        operation.sections.put(kind, quoteText(name));
        if (!valueSection.equals("set")) {
            operation.members.put(valueSection, new LinkedHashMap<>());
        }
        operations.add(operation);
        return operation;
    }

    /** Returns the value of the outbox's column {@code operations}. */
    public String formatOperations() {
        return operations.stream().map(Operation::formatJson).collect(Collectors.joining(",", "[", "]"));
    }

    private String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case Boolean _, Byte _, Short _, Integer _, Long _ -> value.toString();
            case BigDecimal number -> quoteText(number.toPlainString());
            case byte[] bytes -> quoteText(HexFormat.of().formatHex(bytes));
            case Collection<?> elements ->
                elements.stream().map(this::formatValue).collect(Collectors.joining(",", "[", "]"));
            case Reference reference ->
                "{\"from\":" + reference.operationIndex() + ",\"column\":" + quoteText(reference.column())
                        + (reference.writeId().equals(id) ? "" : ",\"write_id\":" + quoteText(reference.writeId()))
                        + "}";
            default -> {
                if (value.getClass().isArray()) {
                    throw new IllegalArgumentException(
                            "a value of type " + value.getClass().getSimpleName() + " has no text form; pass a List");
                }
                yield quoteText(value.toString());
            }
        };
    }

    private static String quoteText(String text) {
        StringBuilder json = new StringBuilder("\"");
        text.codePoints().forEach(point -> {
            if (point < ' ' || point == '"' || point == '\\' || Character.getType(point) == Character.SURROGATE) {
                json.append("\\u").append(HexFormat.of().toHexDigits((char) point));
            } else {
                json.appendCodePoint(point);
            }
        });
        return json.append('"').toString();
    }

    private static String formatObject(Map<String, String> members) {
        return members.entrySet().stream()
                .map(member -> quoteText(member.getKey()) + ":" + member.getValue())
                .collect(Collectors.joining(",", "{", "}"));
    }

    /** One insert, update, delete or call. The source rejects a write that gives an operation a part that it cannot have. */
    public final class Operation {
        private final int index;
        private final String valueSection;
        private final Map<String, String> sections = new LinkedHashMap<>();
        private final Map<String, Map<String, String>> members = new LinkedHashMap<>();

        private Operation(int index, String valueSection) {
            this.index = index;
            this.valueSection = valueSection;
        }

        /** Sets a column of an insert or an update, or an argument of a call. */
        public Operation setValue(String name, @Nullable Object value) {
            return putMember(valueSection, name, value);
        }

        /** Sets one column of the key of an update or a delete. */
        public Operation setKey(String column, Object value) {
            return putMember("key", column, value);
        }

        /** Makes an update add {@code amount} to the value that the column has at the source. */
        public Operation addAmount(String column, Object amount) {
            return putMember("add", column, amount);
        }

        /** Makes the source reject the write unless the column has {@code value} before this update or delete. */
        public Operation expectValue(String column, @Nullable Object value) {
            return putMember("expect", column, value);
        }

        /** Returns a value for later operations, of this write or another, that stands for this row's {@code column}. */
        public Reference getReference(String column) {
            return new Reference(id, index, column);
        }

        private Operation putMember(String section, String name, @Nullable Object value) {
            members.computeIfAbsent(section, _ -> new LinkedHashMap<>()).put(name, formatValue(value));
            return this;
        }

        private String formatJson() {
            members.forEach((section, values) -> sections.put(section, formatObject(values)));
            return formatObject(sections);
        }
    }
}
