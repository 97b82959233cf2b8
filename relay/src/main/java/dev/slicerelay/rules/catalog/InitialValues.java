package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.ValueKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link Column#initialValue} of a row of {@code read-columns.sql}. */
public final class InitialValues {
    private static final int MAX_INITIAL_VALUE_LENGTH = 1000;

    /** The fractional numbers whose literal SQLite converts exactly. It has no literal for a negative zero. */
    private static final Pattern SHORT_NUMBER = Pattern.compile("(?!-0$)-?\\d{1,9}(\\.\\d{1,6}0*)?");

    private static final Set<ValueKind> FRACTIONAL_KINDS =
            Set.of(ValueKind.REAL, ValueKind.DOUBLE, ValueKind.DECIMAL, ValueKind.AMOUNT);
    private static final Pattern TRIVIAL_VALUE = Pattern.compile("[tf]?|[01](\\.0+)?|\\{}|\\[]");

    private static final Pattern QUOTED_CONSTANT = Pattern.compile("(?s)^'(.*)'::[^']*$");
    /** What a cast to money, character(n) or numeric(p, s) adds to a constant. */
    private static final Pattern PADDING = Pattern.compile("^\\$| +$|\\.0+$|(?<=\\.\\d{0,15}[1-9])0+$");

    private InitialValues() {}

    /** Any result is correct, because the rows that have another value are sent as updates. */
    static @Nullable String readInitialValue(ResultSet row) throws SQLException {
        String value = row.getString("initial_value");
        if (value == null
                || value.length() > MAX_INITIAL_VALUE_LENGTH
                || !isPartOfSchema(value, Objects.requireNonNullElse(row.getString("declared_default"), ""))) {
            return null;
        }
        return value;
    }

    /** Returns {@code column} without an initial value whose literal SQLite might not convert exactly. */
    public static Column removeInexactValue(Column column) {
        String value = column.initialValue();
        return value == null
                        || !FRACTIONAL_KINDS.contains(column.kind())
                        || SHORT_NUMBER
                                .matcher(MoneyText.formatNumeric(column, value))
                                .matches()
                ? column
                : column.withInitialValue(null);
    }

    /** Every office receives the schema. A default that has been dropped or replaced is only the data of some rows. */
    private static boolean isPartOfSchema(String value, String declaredDefault) {
        String constant =
                QUOTED_CONSTANT.matcher(declaredDefault).replaceFirst("$1").replace("''", "'");
        return TRIVIAL_VALUE.matcher(value).matches()
                || PADDING.matcher(constant)
                        .replaceAll("")
                        .equals(PADDING.matcher(value).replaceAll(""));
    }
}
