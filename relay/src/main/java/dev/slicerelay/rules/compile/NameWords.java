package dev.slicerelay.rules.compile;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Splits names into words that are equal in the singular and the plural. */
final class NameWords {
    private static final Pattern BOUNDARY = Pattern.compile(
            "[^\\p{L}\\p{N}]+|(?<=[\\p{Ll}\\p{N}])(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})|(?<=\\p{Ll}{3})(?=id$)");

    private static final Map<String, String> IRREGULAR_PLURALS = Map.of(
            "people",
            "person",
            "children",
            "child",
            "men",
            "man",
            "women",
            "woman",
            "indices",
            "index",
            "media",
            "medium",
            "data",
            "datum",
            "criteria",
            "criterion",
            "analyses",
            "analysis",
            "quizzes",
            "quiz");

    /** Removing a final e or s from the singular too gives one stem to "case" and "cases", and to "address" and "addresses". */
    private static final Pattern ENDING = Pattern.compile("(?<=..)[es]+$");

    private NameWords() {}

    /** Returns the lower-case stems of the words in a snake-case, camel-case or qualified {@code name}. */
    static List<String> splitName(String name) {
        return BOUNDARY.splitAsStream(name)
                .filter(word -> !word.isEmpty())
                .map(word -> computeStem(word.toLowerCase(Locale.ROOT)))
                .toList();
    }

    private static String computeStem(String word) {
        String stem = ENDING.matcher(IRREGULAR_PLURALS.getOrDefault(word, word)).replaceFirst("");
        return stem.replaceFirst("y$", "i").replaceFirst("lv$", "lf");
    }
}
