package dev.slicerelay.office.apply.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Hashing;

/**
 * Lets most lookups in {@link PendingChanges} skip their SQL query. It has false positives, but no false negatives.
 *
 * <p>A label identifies a row. It may be added as that of a pending change, or as that of a blocker: the row for which a change
 * waits. Both share one Bloom filter, in which the bits of a blocker's hash are inverted to distinguish the two.
 */
final class ChangeFilter {
    private final BloomFilter hashes = new BloomFilter();

    void addChange(String label, String blockerLabel) {
        hashes.addHash(hashLabel(label));
        hashes.addHash(~hashLabel(blockerLabel));
    }

    /** Adds a {@code value} of a pending insert or update that a foreign key may reference. */
    void addReferencedValue(byte[] value) {
        hashes.addHash(Hashing.hashBytes(value));
    }

    boolean mayContainChangeOrBlocker(String label) {
        long hash = hashLabel(label);
        return hashes.mayContainHash(hash) || hashes.mayContainHash(~hash);
    }

    boolean mayContainBlocker(String label) {
        return hashes.mayContainHash(~hashLabel(label));
    }

    boolean mayContainReferencedValue(byte[] value) {
        return hashes.mayContainHash(Hashing.hashBytes(value));
    }

    private static long hashLabel(String label) {
        return Hashing.hashBytes(label.getBytes(UTF_8));
    }
}
