package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.Connection;
import java.sql.SQLException;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** A SQL function that converts between the stored forms of numeric and money. SQLite's casts round, and print exponents. */
final class ExactNumberFunction extends Function {
    private static final String NAME = SqlText.OWN_PREFIX + "exact_number";

    private ExactNumberFunction() {}

    static void registerFunction(Connection connection) throws SQLException {
        Function.create(connection, NAME, new ExactNumberFunction(), FLAG_DETERMINISTIC);
    }

    /** Returns the expression for {@code value} in the stored form of {@code to}. A value that is no number becomes text. */
    static String formatCall(String value, Column to) {
        String call = NAME + "(" + value + ", '" + to.kind() + "', " + to.scale() + ", '"
                + (MoneyText.isMoney(to) ? "money" : "numeric") + "')";
        return to.kind() == ValueKind.AMOUNT ? call : "CAST(" + call + " AS TEXT)";
    }

    @Override
    protected void xFunc() throws SQLException {
        if (value_type(0) == Codes.SQLITE_NULL) {
            result();
            return;
        }
        Column column = new Column(0, NAME, ValueKind.valueOf(value_text(1)), value_int(2), value_text(3), false);
        String stored =
                SqliteAmounts.decodeAmount(value_type(0) == Codes.SQLITE_FLOAT ? value_double(0) : value_text(0));
        String amount = ValueCodec.trimFraction(MoneyText.formatNumeric(column, stored));
        if (column.kind() != ValueKind.AMOUNT) {
            result(MoneyText.isMoney(column) ? MoneyText.formatImage(column, amount) : amount);
            return;
        }
        switch (SqliteAmounts.encodeAmount(amount)) {
            case Long number -> result(number.longValue());
            case Double number -> result(number.doubleValue());
            case byte[] digits -> result(digits);
            default -> result(stored);
        }
    }
}
