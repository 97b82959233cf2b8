package dev.slicerelay.office.apply.rows;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Escapes text for a database whose encoding may lack any character outside ASCII. */
final class AsciiEscapes {
    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("[\\\\\\P{ASCII}]");
    private static final Pattern ESCAPE_SEQUENCE = Pattern.compile("\\\\\\+((?:0\\p{XDigit}|10)\\p{XDigit}{4})");

    private AsciiEscapes() {}

    static String escapeText(String text) {
        return ESCAPED_CHARACTER
                .matcher(text)
                .replaceAll(match ->
                        "\\\\+" + HexFormat.of().toHexDigits(match.group().codePointAt(0), 6));
    }

    static String unescapeText(String text) {
        return ESCAPE_SEQUENCE
                .matcher(text)
                .replaceAll(
                        match -> Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(match.group(1)))));
    }
}
