package dev.slicerelay.writes;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts values between JSON and PostgreSQL's text form. The source parses and validates the text. */
final class ValueText {
    private static final Set<String> INTEGER_TYPES = Set.of("smallint", "integer", "bigint");
    private static final Pattern HEXADECIMAL = Pattern.compile("(\\\\x)?\\p{XDigit}*+");
    private static final Pattern NOT_FINITE = Pattern.compile("nan|inf", Pattern.CASE_INSENSITIVE);
    private static final int MAX_INTEGER_DIGITS = 19;

    private ValueText() {}

    /** Returns false for NULL, NaN and the infinities, which would replace any sum. */
    static boolean isFinite(@Nullable String number) {
        return number != null && !NOT_FINITE.matcher(number).find();
    }

    static boolean isIntegerType(String typeName) {
        return INTEGER_TYPES.contains(typeName);
    }

    /** Returns the text of {@code json} as a value of {@code typeName}. {@code subject} names the column in a rejection. */
    static @Nullable String formatLiteral(JsonNode json, String typeName, String subject) {
        if (json.isNull()) {
            return null;
        }
        String text;
        if (!json.isContainerNode()) {
            text = formatScalar(json, typeName, subject);
        } else if (typeName.equals("json") || typeName.equals("jsonb")) {
            text = json.toString();
        } else if (json.isArray() && typeName.endsWith("[]")) {
            String elementType = typeName.substring(0, typeName.length() - 2);
            text = json.valueStream()
                    .map(element -> element.isArray() && !elementType.startsWith("json")
                            ? formatLiteral(element, typeName, subject)
                            : quoteElement(formatLiteral(element, elementType, subject)))
                    .collect(Collectors.joining(",", "{", "}"));
        } else {
            throw new RejectedException(
                    Cause.MALFORMED,
                    subject + " needs a string, a number, a boolean, null, or an object with \"from\" and \"column\"");
        }
        if (text.codePoints().anyMatch(point -> point == 0 || Character.getType(point) == Character.SURROGATE)) {
            throw new RejectedException(
                    Cause.MALFORMED, subject + " has a NUL character or an unpaired surrogate, which is not text");
        }
        return text;
    }

    private static String formatScalar(JsonNode json, String typeName, String subject) {
        if (typeName.equals("bytea")) {
            if (!json.isTextual() || !HEXADECIMAL.matcher(json.textValue()).matches()) {
                throw new RejectedException(Cause.MALFORMED, subject + " needs a string of hexadecimal digits");
            }
            return json.textValue().startsWith("\\") ? json.textValue() : "\\x" + json.textValue();
        }
        if (json.isBigDecimal() && isIntegerType(typeName)) {
            // Many languages write a whole number as 2.0.
            BigDecimal number = json.decimalValue();
            if (Math.abs((long) number.precision() - number.scale()) <= MAX_INTEGER_DIGITS) {
                return number.stripTrailingZeros().toPlainString();
            }
        }
        return json.asText();
    }

    /** Returns the literal of a one-dimensional array. */
    static String formatArray(List<? extends @Nullable String> elements) {
        StringBuilder text = new StringBuilder("{");
        for (String element : elements) {
            text.append(text.length() > 1 ? "," : "").append(quoteElement(element));
        }
        return text.append('}').toString();
    }

    private static String quoteElement(@Nullable String element) {
        return element == null ? "NULL" : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    /** Returns SQL that converts the statement's parameter with {@code number} to {@code typeName}. */
    static String formatParameter(int number, String typeName) {
        // The input of money depends on the currency's notation.
        return "$" + number + (typeName.equals("money") ? "::numeric::" : "::") + typeName;
    }

    /** Returns SQL for the text of {@code expression} that {@link #formatParameter} converts back. */
    static String formatOutput(String expression, String typeName) {
        return expression + (typeName.equals("money") ? "::numeric::text" : "::text");
    }
}
