package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Hashes whose collisions are negligible. */
public final class Digests {
    private Digests() {}

    /** Returns the first 64 bits of the SHA-256 of {@code bytes}. */
    public static long computeHash(byte[] bytes) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static String computeHexHash(String text) {
        return HexFormat.of().toHexDigits(computeHash(text.getBytes(UTF_8)));
    }
}
