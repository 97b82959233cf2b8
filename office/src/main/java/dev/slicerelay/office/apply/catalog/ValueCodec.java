package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between image values and the JDBC values of one dialect. Not thread-safe. */
public abstract class ValueCodec {
    private final Surrogates surrogates;

    protected ValueCodec(Surrogates surrogates) {
        this.surrogates = surrogates;
    }

    public abstract Object encodeLong(Column column, long value);

    public abstract Object encodeBytes(Column column, Row row, int index);

    /** Returns a reader of the current row of {@code result}, which must not be used once that is closed. */
    public abstract RowDecoder.ValueSource createValueSource(ResultSet result) throws SQLException;

    /**
     * Adds {@code value} to {@code output}, or throws {@link MalformedDataException}.
     *
     * @param isCompared whether the column is in the key or at either end of a foreign key; see {@link ValueKind#NUMERIC}
     */
    public abstract void decodeNonNull(Column column, boolean isCompared, Object value, RowWriter output);

    /** Returns whether a local column of {@code localType} is known to return every value of {@code column} intact. */
    public abstract boolean isExactType(Column column, String localType);

    /** Returns the expression of the whole value that {@code table} stores for {@code column}. */
    public String formatStoredValue(LocalTable table, Column column) {
        return SqlText.quoteName(column.name());
    }

    /** Returns the output expression of a query that reads {@code expression} as a value of {@code column}. */
    public String formatOutput(Column column, String expression) {
        return expression;
    }

    public final @Nullable Object encodeValue(Column column, Row row, int index) {
        if (row.isNull(index)) {
            return null;
        }
        boolean isLong = column.kind().isLong();
        long value = isLong ? row.getLong(index) : 0;
        if (isLong ? Surrogates.matchesForm(value) : Surrogates.matchesForm(row, index)) {
            Object original = surrogates.findOriginal(row, index);
            if (original != null || isUnrepresentable(column, row, index)) {
                return original;
            }
        }
        return isLong ? encodeLong(column, value) : encodeBytes(column, row, index);
    }

    public final @Nullable Object encodeMatch(Lookup.Match match, Row row) {
        Column column = match.valueColumn();
        if (!match.normalized() || row.isNull(match.valueIndex())) {
            return encodeValue(column, row, match.valueIndex());
        }
        String text = formatValue(column, row, match.valueIndex());
        return switch (column.kind()) {
            case PADDED_TEXT -> text.replaceFirst(" +\\z", "");
            case DECIMAL -> trimFraction(text);
            default -> text;
        };
    }

    /** Returns a mapper from results that start with {@code columns} of a table to images of these columns. */
    public final RowDecoder createDecoder(Schema schema, int tableIndex, List<Integer> columns) {
        return new RowDecoder(this, surrogates, schema, tableIndex, columns);
    }

    /** Returns any value as text for a message. */
    public static String formatValue(Column column, Row row, int index) {
        if (row.isNull(index)) {
            return "NULL";
        }
        return isUnrepresentable(column, row, index) ? "invalid" : PostgresText.formatValue(column, row, index);
    }

    public static String trimFraction(String number) {
        return number.indexOf('.') < 0 ? number : number.replaceFirst("\\.?(?<!0)0*+\\z", "");
    }

    private static boolean isUnrepresentable(Column column, Row row, int index) {
        ValueKind kind = column.kind();
        return Surrogates.matchesForm(row, index)
                && kind != ValueKind.INTEGER
                && kind != ValueKind.DOUBLE
                && kind != ValueKind.BYTES;
    }
}
