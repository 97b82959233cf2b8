package dev.slicerelay.model;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of money and money[] in images.
 *
 * <p>PostgreSQL stores money as a count of the currency's smallest unit. Capture prints it under {@code lc_monetary = 'C'},
 * always with two fractional digits, so 1500 yen are {@code $15.00}. {@link Column#scale} is the number of further digits by
 * which the decimal point must move left.
 */
public final class MoneyText {
    public static final int C_LOCALE_FRACTION_DIGITS = 2;

    /** An amount in the C locale's form, quoted if it is an array element with a comma. */
    private static final Pattern C_AMOUNT = Pattern.compile("\"?(-?)\\$([\\d,]+\\.\\d\\d)\"?");

    /** An amount as a numeric, but not an array bound. */
    private static final Pattern PLAIN_AMOUNT = Pattern.compile("(?<=^|[{,])-?\\d+(\\.\\d+)?(?=[,}]|\\z)");

    private MoneyText() {}

    /** Returns whether {@code column} has the type money or money[]. */
    public static boolean isMoney(Column column) {
        return column.sqlType().startsWith("money");
    }

    /** Returns numeric or numeric[]: the type whose cast to and from {@code column} keeps the amount in every locale. */
    public static String getNumericType(Column column) {
        return column.sqlType().replace("money", "numeric");
    }

    /** Returns {@code text}, whose amounts have either form, as a value of {@link #getNumericType}. */
    public static String formatNumeric(Column column, String text) {
        return C_AMOUNT.matcher(text)
                .replaceAll(amount -> new BigDecimal(
                                amount.group(1) + amount.group(2).replace(",", ""))
                        .movePointLeft(column.scale())
                        .toPlainString());
    }

    /** Returns the image of {@code text}. Keys and arrays have the C locale's form if that shows the right amount. */
    public static String formatImage(Column column, String text) {
        String numeric = formatNumeric(column, text);
        if (column.kind() == ValueKind.AMOUNT) {
            return numeric;
        }
        return PLAIN_AMOUNT.matcher(numeric).replaceAll(match -> {
            BigDecimal amount = new BigDecimal(match.group()).stripTrailingZeros();
            int scale = Math.max(amount.scale(), C_LOCALE_FRACTION_DIGITS + column.scale());
            return column.scale() == 0 && scale == C_LOCALE_FRACTION_DIGITS
                    ? Matcher.quoteReplacement(formatDollars(amount, match.start() > 0))
                    : amount.setScale(scale).toPlainString();
        });
    }

    private static String formatDollars(BigDecimal amount, boolean isElement) {
        String text = String.format(Locale.ROOT, "%s$%,.2f", amount.signum() < 0 ? "-" : "", amount.abs());
        return isElement && text.contains(",") ? '"' + text + '"' : text;
    }
}
