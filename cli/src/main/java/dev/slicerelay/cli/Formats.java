package dev.slicerelay.cli;

import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.model.Warning;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats values for a terminal. */
final class Formats {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private Formats() {}

    static String formatNumber(long number) {
        // A table of a large fleet has a million numbers, most of them small.
        return number >= 0 && number < 1000 ? Long.toString(number) : String.format(Locale.ROOT, "%,d", number);
    }

    /** Returns {@code count} and the singular or regular plural of {@code noun}. */
    static String formatCount(long count, String noun) {
        return formatNumber(count) + " " + noun + (count == 1 ? "" : "s");
    }

    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    /** Returns one terminated line for each warning. */
    static String formatWarnings(List<Warning> warnings) {
        return warnings.stream()
                .map(warning -> "Warning: " + escapeControls(warning.text()) + "\n")
                .collect(Collectors.joining());
    }

    static String formatList(List<String> values) {
        return escapeControls(String.join(", ", values));
    }

    /** Keeps text from a database on one line, and prevents a terminal from interpreting it. */
    static String escapeControls(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\x"
                        + HexFormat.of().toHexDigits((byte) match.group().charAt(0)));
    }

    /** Returns one line without its terminator, or an empty string for null. */
    static String formatPendingDefinition(@Nullable PendingDefinition pending) {
        return pending == null ? "" : escapeControls(pending.formatProgress());
    }
}
