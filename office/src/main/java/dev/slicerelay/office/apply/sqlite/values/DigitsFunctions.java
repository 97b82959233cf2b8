package dev.slicerelay.office.apply.sqlite.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.Connection;
import java.sql.SQLException;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** SQL expressions that split a long amount into the values of its column and its digits column, and join them again. */
public final class DigitsFunctions {
    private static final String ROUND_NAME = SqlText.OWN_PREFIX + "round_amount";

    private DigitsFunctions() {}

    static void registerFunctions(Connection connection) throws SQLException {
        Function.create(connection, ROUND_NAME, new RoundFunction(), Function.FLAG_DETERMINISTIC);
    }

    public static String quoteDigitsColumn(String columnName) {
        return SqlText.quoteName(LocalTable.DIGITS_PREFIX + columnName);
    }

    /** Returns the condition that {@code value} is a long amount. */
    public static String formatIsLong(String value) {
        return "(typeof(" + value + ") = 'blob' AND " + formatRounding(value) + " NOTNULL)";
    }

    /** Returns {@link AmountPart#NUMBER} of {@code value}. */
    public static String formatNumber(String value) {
        return "iif(" + formatIsLong(value) + ", " + formatRounding(value) + ", " + value + ")";
    }

    /** Returns {@link AmountPart#DIGITS} of {@code value}. */
    public static String formatDigits(String value) {
        return "iif(" + formatIsLong(value) + ", " + ExactNumberFunction.formatText(value) + ", NULL)";
    }

    /** Returns the exact form of an amount. After a local write that leaves the two columns inconsistent, it is no valid amount. */
    static String formatExactValue(String columnName) {
        String number = SqlText.quoteName(columnName);
        String digits = quoteDigitsColumn(columnName);
        return "CASE WHEN " + digits + " ISNULL THEN " + number + " WHEN " + formatRounding(digits) + " = " + number
                + " THEN " + ExactNumberFunction.formatAmount(digits) + " ELSE x'' END";
    }

    private static String formatRounding(String value) {
        return ROUND_NAME + "(" + value + ")";
    }

    /** {@link SqliteAmounts#roundAmount} of a text or a BLOB, or NULL if that is no decimal. */
    private static final class RoundFunction extends Function {
        @Override
        protected void xFunc() throws SQLException {
            byte[] digits = value_type(0) == Codes.SQLITE_TEXT ? value_text(0).getBytes(US_ASCII) : value_blob(0);
            if (digits != null && SqliteAmounts.isDecimal(digits)) {
                result(SqliteAmounts.roundAmount(digits));
            } else {
                result();
            }
        }
    }
}
