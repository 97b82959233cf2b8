package dev.slicerelay.model.condition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;

/** A LIKE pattern under a deterministic collation, matched on UTF-8 bytes in at most pattern × text steps. */
final class LikePattern {
    private static final int ANY_SEQUENCE = 256;
    private static final int ANY_CHARACTER = 257;

    private final int[] elements;

    /** Compiles {@code pattern}, whose escape character is the backslash, which does not end it. */
    LikePattern(String pattern) {
        IntStream.Builder builder = IntStream.builder();
        boolean escaped = false;
        for (byte value : pattern.getBytes(UTF_8)) {
            if (escaped) {
                builder.add(value);
                escaped = false;
            } else {
                switch (value) {
                    case '\\' -> escaped = true;
                    case '%' -> builder.add(ANY_SEQUENCE);
                    case '_' -> builder.add(ANY_CHARACTER);
                    default -> builder.add(value);
                }
            }
        }

        elements = builder.build().toArray();
    }

    boolean matchesText(byte[] text) {
        int elementIndex = 0;
        int offset = 0;
        // After a mismatch, only the latest % needs to consume one more character.
        int retryIndex = -1;
        int retryOffset = 0;
        while (offset < text.length) {
            int element = elementIndex < elements.length ? elements[elementIndex++] : Integer.MIN_VALUE;
            if (element == ANY_SEQUENCE) {
                retryIndex = elementIndex;
                retryOffset = offset;
            } else if (element == ANY_CHARACTER) {
                offset = skipCharacter(text, offset);
            } else if (element == text[offset]) {
                offset++;
            } else if (retryIndex >= 0) {
                retryOffset = skipCharacter(text, retryOffset);
                offset = retryOffset;
                elementIndex = retryIndex;
            } else {
                return false;
            }
        }
        while (elementIndex < elements.length && elements[elementIndex] == ANY_SEQUENCE) {
            elementIndex++;
        }
        return elementIndex == elements.length;
    }

    private static int skipCharacter(byte[] text, int offset) {
        int next = offset + 1;
        while (next < text.length && (text[next] & 0xC0) == 0x80) {
            next++;
        }
        return next;
    }
}
