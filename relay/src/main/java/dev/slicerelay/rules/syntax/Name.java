package dev.slicerelay.rules.syntax;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table name, column name or key as written in the rules file, with its line. */
public record Name(String text, int line) {
    private static final int MAX_MISSPELLING_DISTANCE = 2;

    /** Returns the candidate with exactly this name, or else the only one that matches case-insensitively. */
    public <T> Optional<T> findMatch(Collection<T> candidates, Function<T, String> getName) {
        List<T> matches = candidates.stream()
                .filter(candidate -> getName.apply(candidate).equals(text))
                .toList();
        if (matches.isEmpty()) {
            matches = candidates.stream()
                    .filter(candidate -> getName.apply(candidate).equalsIgnoreCase(text))
                    .toList();
        }
        if (matches.size() > 1) {
            throw new RulesException(
                    line,
                    "the name \"" + text + "\" is ambiguous; write exactly one of "
                            + matches.stream().map(getName).toList());
        }
        return matches.stream().findFirst();
    }

    /** Returns a suffix for an error message that suggests the most similar of {@code validNames}. */
    public String suggestNearest(Stream<String> validNames) {
        String folded = text.toLowerCase(Locale.ROOT);
        return validNames
                .min(Comparator.comparingInt(name -> computeEditDistance(folded, name.toLowerCase(Locale.ROOT))))
                .map(name -> "; the nearest valid name is \"" + name + "\"")
                .orElse("");
    }

    /** Returns whether this name could be a misspelling of {@code other}. */
    public boolean resembles(String other) {
        return computeEditDistance(text.toLowerCase(Locale.ROOT), other.toLowerCase(Locale.ROOT))
                <= MAX_MISSPELLING_DISTANCE;
    }

    private static int computeEditDistance(String left, String right) {
        int[] distances = IntStream.rangeClosed(0, right.length()).toArray();
        for (int leftIndex = 0; leftIndex < left.length(); leftIndex++) {
            int diagonal = distances[0]++;
            for (int index = 1; index <= right.length(); index++) {
                int substitution = diagonal + (left.charAt(leftIndex) == right.charAt(index - 1) ? 0 : 1);
                diagonal = distances[index];
                distances[index] = Math.min(substitution, Math.min(diagonal, distances[index - 1]) + 1);
            }
        }
        return distances[right.length()];
    }
}
