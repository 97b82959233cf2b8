package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.UserType;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import java.sql.ResultSet;

/** Exchanges every value with PostgreSQL in its text form, and money in that of numeric. */
final class PostgresValueCodec extends ValueCodec {
    private final int moneyFractionDigits;

    /** {@code moneyFractionDigits} is that of the office database's {@code lc_monetary}. */
    PostgresValueCodec(Surrogates surrogates, int moneyFractionDigits) {
        super(surrogates);
        this.moneyFractionDigits = moneyFractionDigits;
    }

    @Override
    public Object encodeLong(Column column, long value) {
        return PostgresText.formatLong(column, value);
    }

    @Override
    public Object encodeBytes(Column column, Row row, int index) {
        String text = PostgresText.formatValue(column, row, index);
        return MoneyText.isMoney(column) ? MoneyText.formatNumeric(column, text) : text;
    }

    @Override
    public RowDecoder.ValueSource createValueSource(ResultSet result) {
        return index -> result.getString(index + 1);
    }

    @Override
    public void decodeNonNull(Column column, boolean isCompared, Object value, RowWriter output) {
        String text = value.toString();
        if (column.kind() == ValueKind.DATE && text.contains(":")) {
            // The column's provisional type may be a timestamp.
            text = text.replaceFirst(" 00:00:00(\\+00)?(?= BC|$)", "");
        }
        PostgresText.parseValue(
                column, isCompared && column.kind() == ValueKind.NUMERIC ? trimFraction(text) : text, output);
    }

    /** The output function of xml removes a leading line feed, whereas the cast to text returns the stored value. */
    @Override
    public String formatOutput(Column column, String expression) {
        if (MoneyText.isMoney(column)) {
            return expression + "::" + MoneyText.getNumericType(column);
        }
        return column.sqlType().startsWith("xml")
                ? expression + "::" + column.sqlType().replace("xml", "text")
                : expression;
    }

    @Override
    public boolean isExactType(Column column, String localType) {
        UserType type = column.userType();
        if (type != null && ("." + localType.replace("\"", "")).endsWith("." + type.name() + type.formatSuffix())) {
            return true;
        }

        return localType.equals(column.sqlType())
                && (!MoneyText.isMoney(column)
                        || moneyFractionDigits >= MoneyText.C_LOCALE_FRACTION_DIGITS + column.scale());
    }
}
