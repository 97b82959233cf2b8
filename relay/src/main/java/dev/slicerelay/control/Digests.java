package dev.slicerelay.control;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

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
}
