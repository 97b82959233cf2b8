package dev.slicerelay.rules;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** The meaning of money in the source's ordinary sessions. */
final class SourceCurrency {
    private SourceCurrency() {}

    static int readFractionDigits(Connection connection) throws SQLException {
        return Sql.queryOneRow(
                connection, Sql.getResource(SourceCurrency.class, "read-money-digits.sql"), row -> row.getInt(2));
    }

    /** Returns SQL for the value of {@code column}. PostgreSQL converts money to its amount, so that {@link MoneyText} can be checked. */
    static String formatValue(String alias, Column column, int fractionDigits) {
        String value = alias + "." + Statements.quoteIdentifier(column.name());
        if (MoneyText.isMoney(column) && fractionDigits != MoneyText.C_LOCALE_FRACTION_DIGITS + column.scale()) {
            throw new IllegalStateException("lc_monetary gives column " + column.name() + " " + fractionDigits
                    + " fractional digits, but gave it " + (MoneyText.C_LOCALE_FRACTION_DIGITS + column.scale())
                    + " at the last init; run init again");
        }
        return column.sqlType().equals("money")
                ? "(" + value + "::numeric * 1e" + (MoneyText.C_LOCALE_FRACTION_DIGITS - fractionDigits) + ")"
                : value;
    }
}
