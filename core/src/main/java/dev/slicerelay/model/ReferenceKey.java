package dev.slicerelay.model;

import dev.slicerelay.model.condition.BoundCondition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes both ends of a foreign key so that their bytes are equal exactly when PostgreSQL's equality holds. Not
 * thread-safe.
 *
 * <p>The bytes are an image of the referenced columns, in the parent's types. A child value that no parent value can
 * equal, such as 1.5 against an integer, is encoded as NULL, which no parent's bytes contain. The rules compiler refuses
 * the type pairs for which byte equality would differ from PostgreSQL's.
 */
public final class ReferenceKey {
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");

    private final int[] childIndexes;
    private final int[] parentIndexes;
    private final Column[] childColumns;
    private final Column[] parentColumns;
    private final boolean isParentKey;
    private final RowWriter writer;
    private final @Nullable Predicate<Row> childFilter;
    /** For each referenced column, its case folding. Empty if none has one. */
    private final List<@Nullable UnaryOperator<String>> foldings = new ArrayList<>();

    private ReferenceKey(
            Table child,
            List<Integer> referencing,
            Table parent,
            List<Integer> referenced,
            ForeignKey.@Nullable Where where) {
        boolean referencesKey =
                referenced.size() == parent.keyColumns().size() && referenced.containsAll(parent.keyColumns());
        List<Integer> parentOrder = referencesKey
                ? parent.keyColumns()
                : referenced.stream().sorted().toList();
        List<Integer> childOrder = parentOrder.stream()
                .map(column -> referencing.get(referenced.indexOf(column)))
                .toList();
        parentIndexes = parentOrder.stream().mapToInt(Integer::intValue).toArray();
        childIndexes = childOrder.stream().mapToInt(Integer::intValue).toArray();
        parentColumns = parent.getColumns(parentOrder).toArray(Column[]::new);
        childColumns = child.getColumns(childOrder).toArray(Column[]::new);
        isParentKey = referencesKey && Arrays.stream(parentColumns).allMatch(ReferenceKey::isCanonical);
        writer = new RowWriter(parentIndexes.length);
        childFilter = where == null ? null : new BoundCondition(where.condition(), child.columns()).createPredicate(0);
        if (Arrays.stream(parentColumns).anyMatch(column -> column.caseFolding() != null)) {
            for (Column column : parentColumns) {
                foldings.add(
                        column.caseFolding() == null
                                ? null
                                : column.caseFolding().createFunction());
            }
        }
    }

    public static ReferenceKey forForeignKey(Schema schema, ForeignKey key) {
        return new ReferenceKey(
                schema.getTable(key.childTable()),
                key.childColumns(),
                schema.getTable(key.parentTable()),
                key.parentColumns(),
                key.where());
    }

    /** Returns the encoder of a reference from {@code column} of {@code table} to the key of {@code officesTable}. */
    public static ReferenceKey forOfficeColumn(Table table, int column, Table officesTable) {
        return new ReferenceKey(table, List.of(column), officesTable, officesTable.keyColumns(), null);
    }

    /** Returns whether the bytes are the parent's key, as {@link RowWriter#encodeKey} returns it. */
    public boolean isParentKey() {
        return isParentKey;
    }

    /** Returns the columns of which the bytes are an image. */
    public List<Column> getParentColumns() {
        return List.of(parentColumns);
    }

    /** Returns whether values that differ in case can be equal. */
    public boolean foldsCase() {
        return !foldings.isEmpty();
    }

    /** Returns the child's column if {@link #encodeChild} is always the image of its unchanged long, and otherwise -1. */
    public int findLongColumn() {
        boolean isCopied = childIndexes.length == 1
                && childFilter == null
                && isCanonical(parentColumns[0])
                && childColumns[0].kind().isLong()
                && childColumns[0].kind() == parentColumns[0].kind()
                && childColumns[0].scale() == parentColumns[0].scale();
        return isCopied ? childIndexes[0] : -1;
    }

    /** Returns the reference of a row with all columns of the child table, or null if it references nothing. */
    public byte @Nullable [] encodeChild(Row row) {
        return childFilter == null || childFilter.test(row) ? encodeColumns(row, childIndexes, childColumns) : null;
    }

    /**
     * Returns the referenced values of a row with all columns of the parent table, or null if any is NULL. The result
     * depends only on the set of referenced columns, so foreign keys to one unique key can share an index.
     */
    public byte @Nullable [] encodeParent(Row row) {
        return encodeColumns(row, parentIndexes, parentColumns);
    }

    private static boolean isCanonical(Column column) {
        return column.caseFolding() == null
                && column.kind() != ValueKind.PADDED_TEXT
                && column.kind() != ValueKind.REAL
                && column.kind() != ValueKind.DOUBLE;
    }

    private byte @Nullable [] encodeColumns(Row row, int[] indexes, Column[] columns) {
        for (int index : indexes) {
            if (row.isNull(index)) {
                return null;
            }
        }
        for (int position = 0; position < indexes.length; position++) {
            UnaryOperator<String> folding = foldsCase() ? foldings.get(position) : null;
            if (folding == null) {
                addValue(row, indexes[position], columns[position], parentColumns[position]);
            } else {
                writer.addString(folding.apply(row.getString(indexes[position])));
            }
        }
        return writer.finishRow();
    }

    private void addValue(Row row, int index, Column source, Column target) {
        if (source.kind() == ValueKind.PADDED_TEXT || target.kind() == ValueKind.PADDED_TEXT) {
            int offset = row.getOffset(index);
            writer.addBytes(
                    row.getArray(),
                    offset,
                    PostgresText.getUnpaddedLength(row.getArray(), offset, row.getLength(index)));
        } else if (source.kind() == ValueKind.TEXT
                && target.kind() != ValueKind.TEXT
                && !NUMBER.matcher(row.getString(index)).matches()) {
            // A receipt has the text of an office id, whose type may have changed since.
            writer.addNull();
        } else if (source.kind() != target.kind() || source.scale() != target.scale()) {
            addConvertedNumber(PostgresText.formatValue(source, row, index), target);
        } else if (source.kind() == ValueKind.NUMERIC) {
            // An office column is not an end of a foreign key, so its image keeps the source's scale.
            int offset = row.getOffset(index);
            int end = NumberText.trimFraction(row.getArray(), offset, offset + row.getLength(index));
            writer.addBytes(row.getArray(), offset, end - offset);
        } else if (source.kind() == ValueKind.REAL || source.kind() == ValueKind.DOUBLE) {
            long negativeZero = source.kind() == ValueKind.REAL ? Integer.MIN_VALUE : Long.MIN_VALUE;
            writer.addLong(row.getLong(index) == negativeZero ? 0 : row.getLong(index));
        } else {
            writer.addValue(row, index);
        }
    }

    private void addConvertedNumber(String text, Column target) {
        boolean finite = Character.isDigit(text.charAt(text.length() - 1));
        if (target.kind() == ValueKind.DOUBLE) {
            writer.addLong(PostgresText.parseLong(target, text));
        } else if (target.kind() == ValueKind.NUMERIC) {
            writer.addString(finite ? new BigDecimal(text).stripTrailingZeros().toPlainString() : text);
        } else if (finite) {
            BigDecimal unscaled = new BigDecimal(text).scaleByPowerOfTen(target.scale());
            long value = unscaled.longValue();
            boolean isNanEncoding = target.kind() == ValueKind.DECIMAL && value == Long.MIN_VALUE;
            if (isNanEncoding || unscaled.compareTo(BigDecimal.valueOf(value)) != 0) {
                writer.addNull();
            } else {
                writer.addLong(value);
            }
        } else if (target.kind() == ValueKind.DECIMAL && text.equals("NaN")) {
            writer.addLong(Long.MIN_VALUE);
        } else {
            writer.addNull();
        }
    }
}
