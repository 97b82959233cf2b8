package dev.slicerelay.writes;

import static dev.slicerelay.writes.Rejection.quoteText;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.slicerelay.writes.Operation.Kind;
import dev.slicerelay.writes.Operation.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses the text of a write. Any input yields operations or a {@link RejectedException}. */
final class OperationParser {
    static final int MAX_OPERATION_COUNT = 10_000;
    static final int MAX_NESTING_DEPTH = 100;
    static final int MAX_NUMBER_LENGTH = 1000;

    /** The name of the value of a function that has no OUT parameters. */
    static final String RESULT_COLUMN = "result";

    private static final Set<String> PRODUCED_FIELDS = Set.of("from", "column", "write_id");
    private static final Map<Kind, List<String>> FIELDS = Map.of(
            Kind.INSERT, List.of("insert", "values"),
            Kind.UPDATE, List.of("update", "key", "set", "add", "expect"),
            Kind.DELETE, List.of("delete", "key", "expect"),
            Kind.CALL, List.of("call", "arguments"));

    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .maxNumberLength(MAX_NUMBER_LENGTH)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private OperationParser() {}

    static List<Operation> parseOperations(String text) {
        JsonNode root = parseJson(text);
        if (!root.isArray() || root.isEmpty()) {
            throw createError("operations must be a JSON array with at least one operation");
        }
        if (root.size() > MAX_OPERATION_COUNT) {
            throw new RejectedException(
                    Cause.TOO_LARGE,
                    "the write has " + root.size() + " operations, and the limit is " + MAX_OPERATION_COUNT);
        }
        List<Operation> operations = new ArrayList<>();
        for (JsonNode element : root) {
            try {
                operations.add(readOperation(element, operations.size()));
            } catch (RejectedException e) {
                throw e.inOperation(operations.size());
            }
        }
        return operations;
    }

    static JsonNode parseJson(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (StreamConstraintsException _) {
            throw new RejectedException(
                    Cause.TOO_LARGE,
                    "operations is nested more than " + MAX_NESTING_DEPTH
                            + " levels deep, or has an overlong name or a number of more than " + MAX_NUMBER_LENGTH
                            + " digits");
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            throw createError("operations is not valid JSON"
                    + (location == null
                            ? ""
                            : " at line " + location.getLineNr() + ", column " + location.getColumnNr())
                    + ": " + quoteText(String.valueOf(e.getOriginalMessage())));
        } catch (NumberFormatException _) {
            throw createError("operations has a number whose exponent is out of range");
        }
    }

    private static Operation readOperation(JsonNode node, int index) {
        List<Kind> kinds = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            if (node.has(getFields(kind).getFirst())) {
                kinds.add(kind);
            }
        }
        if (kinds.size() != 1) {
            throw createError("an operation is an object with exactly one of insert, update, delete and call");
        }
        Kind kind = kinds.getFirst();
        List<String> fields = getFields(kind);
        for (Map.Entry<String, JsonNode> field : node.properties()) {
            if (!fields.contains(field.getKey())) {
                throw createError("unknown field " + quoteText(field.getKey()) + "; the valid ones are " + fields);
            }
        }
        JsonNode target = node.get(fields.getFirst());
        if (!target.isTextual()) {
            throw createError("\"" + fields.getFirst() + "\" must be a name");
        }
        Operation operation = new Operation(
                kind,
                target.textValue(),
                readValues(node, "key", index),
                readValues(node, kind == Kind.UPDATE ? "set" : kind == Kind.CALL ? "arguments" : "values", index),
                readValues(node, "add", index),
                readValues(node, "expect", index));
        if (fields.contains("key") && operation.key().isEmpty()) {
            throw createError(kind.name().toLowerCase(Locale.ROOT) + " needs \"key\"");
        }
        if (kind == Kind.UPDATE
                && operation.values().isEmpty()
                && operation.additions().isEmpty()) {
            throw createError("update needs a column under \"set\" or \"add\"");
        }
        if (kind == Kind.INSERT && !node.has("values")) {
            throw createError("insert needs \"values\"");
        }
        return operation;
    }

    private static List<String> getFields(Kind kind) {
        return FIELDS.getOrDefault(kind, List.of());
    }

    private static Map<String, Value> readValues(JsonNode operation, String field, int index) {
        JsonNode node = operation.get(field);
        if (node == null) {
            return Map.of();
        }
        if (!node.isObject()) {
            throw createError("\"" + field + "\" must be an object");
        }
        Map<String, Value> values = new LinkedHashMap<>();
        node.properties().forEach(entry -> values.put(entry.getKey(), readValue(entry.getValue(), index)));
        return values;
    }

    private static Value readValue(JsonNode node, int index) {
        JsonNode from = node.get("from");
        if (from == null
                || !from.isNumber()
                || !node.properties().stream().allMatch(field -> PRODUCED_FIELDS.contains(field.getKey()))) {
            return new Operation.Literal(node);
        }
        JsonNode column = node.path("column");
        JsonNode writeId = node.path("write_id");
        if (!(column.isMissingNode() || column.isTextual())
                || !(writeId.isMissingNode() || writeId.isTextual() || writeId.isIntegralNumber())) {
            throw createError("\"column\" and \"write_id\" must be strings");
        }
        if (!from.isInt() || from.intValue() < 0 || (writeId.isMissingNode() && from.intValue() >= index)) {
            throw createError("\"from\" must be the index of an earlier operation, counted from 0");
        }
        return new Operation.Produced(
                from.intValue(), column.asText(RESULT_COLUMN), writeId.isMissingNode() ? null : writeId.asText());
    }

    private static RejectedException createError(String description) {
        return new RejectedException(Cause.MALFORMED, description);
    }
}
