package dev.slicerelay.model;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replicated table of an office's receipts, which a {@link Schema} has once the rules have permitted writes. Its key starts with the
 * {@link OfficeWrite#nonce}. Each new version of a receipt has a higher {@code number}. The column {@code state} is {@code applied},
 * {@code rejected} or {@code discarded}, and {@code reason} and {@code result} are text.
 *
 * <p>The {@link Column#initialValue} of {@code state} lists the writable tables, and ends with a hash of the names of those that only go up. No office ever adds that column, and offices of
 * release 0.3.0 reject a schema with any new field.
 */
public final class ReceiptTable {
    public static final String NAMESPACE = "public";
    public static final String NAME = "_slicerelay_receipt";
    public static final String STATE_COLUMN = "state";

    private static final Pattern ENTRY = Pattern.compile("(\\d{1,19})(?::(\\d{1,10}))?(k)?");

    private static final String OTHER_NAMES_SEPARATOR = ";";

    private ReceiptTable() {}

    /**
     * A replicated table that offices may write.
     *
     * @param officeColumnId the column in which the source puts the office's id if an insert omits it
     * @param hasWritableKey whether an update may change a key column
     */
    public record WritableTable(long tableId, @Nullable Integer officeColumnId, boolean hasWritableKey) {}

    public static boolean isReceiptTable(Table table) {
        return table.name().equals(NAME) && table.namespace().equals(NAMESPACE);
    }

    public static Optional<Table> findTable(Schema schema) {
        return schema.tables().stream().filter(ReceiptTable::isReceiptTable).findAny();
    }

    /** Returns a hash of the ids and names of all tables and columns, which identifies the names that a write uses. */
    public static long hashNames(Schema schema) {
        String[] description = splitDescription(schema);
        long sum = description.length > 1 ? Long.parseLong(description[1]) : 0;
        for (Table table : schema.tables()) {
            ByteWriter output = new ByteWriter();
            output.writeVarint(table.id());
            output.writeString(table.namespace());
            output.writeString(table.name());
            for (Column column : table.columns()) {
                output.writeVarint(column.id());
                output.writeString(column.name());
            }
            sum += Hashing.hashBytes(output.toByteArray());
        }
        return sum;
    }

    /** Returns the initial value of {@link #STATE_COLUMN}. */
    public static String formatWritableTables(List<WritableTable> tables) {
        return tables.stream()
                .map(table -> table.tableId()
                        + (table.officeColumnId() == null ? "" : ":" + table.officeColumnId())
                        + (table.hasWritableKey() ? "k" : ""))
                .collect(Collectors.joining(","));
    }

    /** Returns the suffix of that value for {@code names}, which describes the writable tables that offices do not receive. */
    public static String formatOtherNames(String names) {
        return OTHER_NAMES_SEPARATOR + Hashing.hashBytes(names.getBytes(StandardCharsets.UTF_8));
    }

    private static String[] splitDescription(Schema schema) {
        return findTable(schema).stream()
                .flatMap(table -> table.columns().stream())
                .filter(column -> column.name().equals(STATE_COLUMN))
                .map(column -> Objects.requireNonNullElse(column.initialValue(), ""))
                .findAny()
                .orElse("")
                .split(OTHER_NAMES_SEPARATOR, -1);
    }

    public static List<WritableTable> listWritableTables(Schema schema) {
        return ENTRY.matcher(splitDescription(schema)[0])
                .results()
                .map(entry -> new WritableTable(
                        Long.parseLong(entry.group(1)),
                        entry.group(2) == null ? null : Integer.valueOf(entry.group(2)),
                        entry.group(3) != null))
                .toList();
    }
}
