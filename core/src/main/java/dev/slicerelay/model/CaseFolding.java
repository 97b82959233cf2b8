package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The source's {@code lower} function, by which it compares citext values. It depends on the source's locale and
 * libraries, so it is read from there.
 *
 * @param mappings separated by spaces, each character that the function changes followed by its result
 * @param hasFinalSigma whether a capital sigma at the end of a word gets the final form, as under ICU
 */
public record CaseFolding(String mappings, boolean hasFinalSigma) {
    /** Unicode's property Case_Ignorable. */
    private static final String IGNORABLE = "[\\p{Mn}\\p{Me}\\p{Cf}\\p{Lm}\\p{Sk}'.:\\x{B7}\\x{387}\\x{55F}\\x{5F4}"
            + "\\x{2018}\\x{2019}\\x{2024}\\x{2027}\\x{FE13}\\x{FE52}\\x{FE55}\\x{FF07}\\x{FF0E}\\x{FF1A}]";

    private static final String CASED = "(?!" + IGNORABLE + ")[\\p{IsLowercase}\\p{IsUppercase}\\p{Lt}]";
    private static final Pattern FINAL_SIGMA =
            Pattern.compile("(" + CASED + IGNORABLE + "*+)Σ(?!" + IGNORABLE + "*+" + CASED + ")");

    /** Returns text that identifies the case foldings of {@code columns}, and is empty if they have none. */
    public static String computeSignature(List<Column> columns) {
        return columns.stream()
                .filter(column -> column.caseFolding() != null)
                .map(column -> " " + column.id() + ":"
                        + Hashing.hashBytes(String.valueOf(column.caseFolding()).getBytes(UTF_8)))
                .collect(Collectors.joining());
    }

    /** Returns the function. It is thread-safe. */
    public UnaryOperator<String> createFunction() {
        Map<Integer, String> results = new HashMap<>();
        for (StringTokenizer entries = new StringTokenizer(mappings, " "); entries.hasMoreTokens(); ) {
            String entry = entries.nextToken();
            results.put(entry.codePointAt(0), entry.substring(entry.offsetByCodePoints(0, 1)));
        }
        return text -> {
            StringBuilder folded = new StringBuilder(text.length());
            (hasFinalSigma && text.contains("Σ") ? FINAL_SIGMA.matcher(text).replaceAll("$1ς") : text)
                    .codePoints()
                    .forEach(character -> {
                        String result = results.get(character);
                        if (result == null) {
                            folded.appendCodePoint(character);
                        } else {
                            folded.append(result);
                        }
                    });
            return folded.toString();
        };
    }
}
