package dev.slicerelay.cli;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Secrets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Parses option values. */
final class Arguments {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|d|)");
    private static final Duration MAX_DURATION = Duration.ofDays(3650);

    private Arguments() {}

    static Path parsePath(String text) {
        Path path = Path.of(text);
        if (Secrets.isMisplacedSecret(path)) {
            throw new CommandLine.TypeConversionException(Secrets.PATH_ERROR);
        }
        return path;
    }

    static Duration parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new ConfigurationException("invalid duration '" + text
                    + "': expected an integer and a unit, such as 500ms, 60s, 5m, 12h or 7d");
        }
        Duration duration = Duration.of(
                Long.parseLong(matcher.group(1)),
                switch (matcher.group(2)) {
                    case "ms" -> ChronoUnit.MILLIS;
                    case "m" -> ChronoUnit.MINUTES;
                    case "h" -> ChronoUnit.HOURS;
                    case "d" -> ChronoUnit.DAYS;
                    default -> ChronoUnit.SECONDS;
                });
        if (duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
            throw new ConfigurationException(
                    "invalid duration '" + text + "': expected 1ms to " + MAX_DURATION.toDays() + "d");
        }
        return duration;
    }
}
