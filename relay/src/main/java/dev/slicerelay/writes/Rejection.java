package dev.slicerelay.writes;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The rejection of a write.
 *
 * @param description goes to the office, so it depends on no row outside its slice
 * @param serverMessage only for operators
 */
record Rejection(Cause cause, String description, @Nullable String serverMessage) {
    private static final int MAX_QUOTED_LENGTH = 80;

    Rejection(Cause cause, String description) {
        this(cause, description, null);
    }

    Rejection inOperation(int index) {
        return new Rejection(cause, "operation " + index + ": " + description, serverMessage);
    }

    String formatReason() {
        return cause.getCode() + ": " + description;
    }

    /** Returns text from an office in printable ASCII and of bounded length, which is safe in any encoding, log and terminal. */
    static String quoteText(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        text.chars().limit(MAX_QUOTED_LENGTH).forEach(character -> {
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                quoted.append(String.format(Locale.ROOT, "\\u%04x", character));
            } else {
                quoted.append((char) character);
            }
        });
        return quoted.append(text.length() > MAX_QUOTED_LENGTH ? "...\"" : "\"").toString();
    }
}
