package dev.slicerelay.model;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Recognizes a credential that a user has given to the wrong setting, so that no message or file name repeats it. */
public final class Secrets {
    public static final String PLACEHOLDER = "(hidden)";
    public static final String PATH_ERROR = "expected a path, but the value looks like a token or contains a password";

    /** A token, a password parameter, or {@code USER:PASSWORD@} after a scheme or at the start. */
    private static final Pattern SECRET = Pattern.compile(
            "(?i)slicerelay1:|password\\s*=|(?:postgres(?:ql)?:|://).*:.*@|^(?:[\\w:]+/+)?[^/:@\\\\]*:(?![/\\\\])[^@]*@");

    private Secrets() {}

    public static boolean containsSecret(String text) {
        return SECRET.matcher(text).find();
    }

    /** Returns {@code value}, or a placeholder if it contains a secret. */
    public static String redactValue(String value) {
        return containsSecret(value) ? PLACEHOLDER : value;
    }

    /** Returns whether {@code path} contains a secret and names no existing file. */
    public static boolean isMisplacedSecret(Path path) {
        return containsSecret(path.toString()) && !Files.exists(path);
    }
}
