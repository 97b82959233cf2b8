package dev.slicerelay.admin;

import dev.slicerelay.model.ConfigurationException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A row's key on one line: its values separated by commas and optional spaces, and quoted as in CSV where they need it. */
public final class KeyText {
    private static final Pattern PLAIN_VALUE = Pattern.compile("[^ ,\"][^,\"]*");
    private static final Pattern FIELD = Pattern.compile("\\G(?:\"((?:[^\"]++|\"\")*+)\"|([^,\"][^,]*+|))(, *+|\\z)");

    private KeyText() {}

    public static String formatKey(List<String> values) {
        return values.stream()
                .map(value -> PLAIN_VALUE.matcher(value).matches() ? value : '"' + value.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining(","));
    }

    public static List<String> parseKey(String text) {
        List<String> values = new ArrayList<>();
        Matcher matcher = FIELD.matcher(text);
        while (matcher.find()) {
            values.add(
                    matcher.group(1) == null
                            ? matcher.group(2)
                            : matcher.group(1).replace("\"\"", "\""));
            if (matcher.group(3).isEmpty()) {
                return values;
            }
        }
        throw new ConfigurationException("invalid key '" + text
                + "': a quoted value must end with a quote, and a quote inside it must be doubled");
    }
}
