package dev.slicerelay.keys;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What identifies one version of a row during a migration. A key is null if the version lacks its columns, or has NULL in one.
 *
 * @param contentHash see {@link MigrationColumns#hashContent}
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowVersion(byte @Nullable [] previousKey, byte @Nullable [] key, long contentHash) {
    /** Returns whether {@code other} has equal components. */
    boolean isEquivalent(RowVersion other) {
        return contentHash == other.contentHash && hasEqualKeys(other);
    }

    boolean hasEqualKeys(RowVersion other) {
        return Arrays.equals(previousKey, other.previousKey) && Arrays.equals(key, other.key);
    }

    static void writeVersion(@Nullable RowVersion version, ByteWriter output) {
        output.writeBoolean(version != null);
        if (version != null) {
            output.writeBytes(version.previousKey == null ? new byte[0] : version.previousKey);
            output.writeBytes(version.key == null ? new byte[0] : version.key);
            output.writeFixedLong(version.contentHash);
        }
    }

    static @Nullable RowVersion readVersion(ByteReader input) {
        return input.readBoolean() ? new RowVersion(readKey(input), readKey(input), input.readFixedLong()) : null;
    }

    private static byte @Nullable [] readKey(ByteReader input) {
        byte[] key = input.readBytes();
        return key.length == 0 ? null : key;
    }
}
