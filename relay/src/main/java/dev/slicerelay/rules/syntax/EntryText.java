package dev.slicerelay.rules.syntax;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Formats lines of a rules file. */
public final class EntryText {
    private static final Pattern PLAIN_SCALAR = Pattern.compile("(?!(?i:null)$)[a-zA-Z_][\\w.]*");
    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("[\\p{Cc}\\x{2028}\\x{2029}\\x{FFFE}\\x{FFFF}]");

    private EntryText() {}

    /** Returns an element of {@code references} that ends with the YAML text {@code otherFields}. */
    public static String formatReference(String table, List<String> columns, String otherFields) {
        return "- {table: " + quoteScalar(table) + ", columns: "
                + columns.stream().map(EntryText::quoteScalar).toList() + ", " + otherFields + "}";
    }

    public static String quoteScalar(String text) {
        return PLAIN_SCALAR.matcher(text).matches()
                ? text
                : '"'
                        + ESCAPED_CHARACTER
                                .matcher(text.replace("\\", "\\\\").replace("\"", "\\\""))
                                .replaceAll(match -> "\\\\u"
                                        + HexFormat.of()
                                                .toHexDigits(match.group().charAt(0)))
                        + '"';
    }
}
