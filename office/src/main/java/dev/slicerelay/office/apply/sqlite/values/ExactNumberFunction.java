package dev.slicerelay.office.apply.sqlite.values;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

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
public final class ExactNumberFunction extends Function {
    private static final String NAME = SqlText.OWN_PREFIX + "exact_number";

    private ExactNumberFunction() {}

    static void registerFunction(Connection connection) throws SQLException {
        Function.create(connection, NAME, new ExactNumberFunction(), FLAG_DETERMINISTIC);
    }

    /** Returns the expression for {@code value} in the stored form of {@code to}. A value that is no number becomes text. */
    public static String formatCall(String value, Column to) {
        String call = NAME + "(" + value + ", '" + to.kind() + "', " + to.scale() + ", '"
                + (MoneyText.isMoney(to) ? "money" : "numeric") + "')";
        return to.kind() == ValueKind.AMOUNT ? call : "CAST(" + call + " AS TEXT)";
    }

    /** Returns the expression for the exact form of the amount whose text is {@code value}. */
    public static String formatAmount(String value) {
        return formatCall(value, new Column(0, NAME, ValueKind.AMOUNT, 0, "numeric", false));
    }

    /** Returns the expression for the text of the amount {@code value}. */
    static String formatText(String value) {
        return formatCall(value, new Column(0, NAME, ValueKind.NUMERIC, 0, "numeric", false));
    }

    @Override
    protected void xFunc() throws SQLException {
        if (value_type(0) == Codes.SQLITE_NULL) {
            result();
            return;
        }
        Column column = new Column(0, NAME, ValueKind.valueOf(value_text(1)), value_int(2), value_text(3), false);
        String stored = switch (value_type(0)) {
            case Codes.SQLITE_FLOAT -> SqliteAmounts.decodeAmount(value_double(0));
            // SQLite would read the bytes in the file's encoding, which may be UTF-16.
            case Codes.SQLITE_BLOB -> new String(requireNonNullElse(value_blob(0), new byte[0]), UTF_8);
            default -> value_text(0);
        };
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
