package dev.slicerelay.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.OfficeWrite;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.UUID;

/** The hashes that identify a write at the source. They are stored, so they must never change. No office can forge another's. */
final class WriteKeys {
    private WriteKeys() {}

    static UUID computeKey(String officeId, String writeId) {
        return hashTexts("write", officeId, writeId);
    }

    /** Returns the key of a write whose id already belongs to a write with another {@code digest}. */
    static UUID computeReusedKey(UUID key, long digest) {
        return hashTexts("reuse", key.toString(), Long.toString(digest));
    }

    static long computeDigest(OfficeWrite write) {
        return hashTexts(Long.toString(write.byteCount()), write.operations()).getMostSignificantBits();
    }

    static UUID hashTexts(String... texts) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
        for (String text : texts) {
            byte[] bytes = text.getBytes(UTF_8);
            digest.update(
                    ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
            digest.update(bytes);
        }
        ByteBuffer hash = ByteBuffer.wrap(digest.digest());
        return new UUID(hash.getLong(), hash.getLong());
    }
}
