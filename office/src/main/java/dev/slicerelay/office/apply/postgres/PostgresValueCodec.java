package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Exchanges every value with PostgreSQL in its text form. */
final class PostgresValueCodec extends ValueCodec {
    PostgresValueCodec(Surrogates surrogates) {
        super(surrogates);
    }

    @Override
    public Object encodeLong(Column column, long value) {
        return PostgresText.formatLong(column, value);
    }

    @Override
    public Object encodeBytes(Column column, Row row, int index) {
        return PostgresText.formatValue(column, row, index);
    }

    @Override
    public @Nullable Object readValue(ResultSet result, int resultColumn) throws SQLException {
        return result.getString(resultColumn);
    }

    @Override
    public void decodeNonNull(Column column, boolean isCompared, Object value, RowWriter output) {
        String text = value.toString();
        PostgresText.parseValue(
                column, isCompared && column.kind() == ValueKind.NUMERIC ? trimFraction(text) : text, output);
    }

    /** The output function of xml removes a leading line feed, whereas the cast to text returns the stored value. */
    @Override
    public String formatOutput(Column column, String expression) {
        return column.sqlType().startsWith("xml")
                ? expression + "::" + column.sqlType().replace("xml", "text")
                : expression;
    }

    @Override
    public boolean isExactType(Column column, String localType) {
        return localType.equals(column.sqlType());
    }
}
