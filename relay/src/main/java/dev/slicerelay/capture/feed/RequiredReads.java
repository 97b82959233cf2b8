package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.catalog.LeafRelation;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What must still be read from the source's tables before a batch is exact. Thread-safe. */
final class RequiredReads {
    /** Above this many bytes of keys, the relation that adds another one is copied. */
    private static final long MAX_KEY_BYTES = JournalReader.MEMORY_LIMIT;

    private static final int VALUE_OVERHEAD_BYTES = 128;

    /** In the order in which their reads became necessary. */
    private final Set<LeafRelation> relations = new LinkedHashSet<>();

    private final Map<LeafRelation, String> copyReasons = new HashMap<>();
    private final Map<LeafRelation, String> probeSnapshots = new HashMap<>();
    private final Map<LeafRelation, Set<List<String>>> keys = new HashMap<>();
    private long keyBytes;
    private volatile boolean hasOfficeRecord;

    /** States that the batch has a record of the offices table, for {@link OfficeRowTracker}. */
    void addOfficeRecord() {
        hasOfficeRecord = true;
    }

    boolean hasOfficeRecord() {
        return hasOfficeRecord;
    }

    /** Requires a copy, which replaces the other reads of {@code relation}. */
    synchronized void requireCopy(LeafRelation relation, String reason) {
        relations.add(relation);
        copyReasons.putIfAbsent(relation, reason);
        probeSnapshots.remove(relation);
        removeKeys(relation);
    }

    /** Requires the rows with {@code newKeys}, each of which is the text of the key columns. */
    synchronized void requireKeys(LeafRelation relation, Collection<List<String>> newKeys) {
        if (requiresCopy(relation)) {
            return;
        }
        relations.add(relation);
        Set<List<String>> relationKeys = keys.computeIfAbsent(relation, _ -> new LinkedHashSet<>());
        for (List<String> key : newKeys) {
            keyBytes += relationKeys.add(key) ? countBytes(key) : 0;
        }
        if (keyBytes > MAX_KEY_BYTES) {
            requireCopy(relation, "too many of its records are in doubt");
        }
    }

    /** Requires proof that {@code relation} still has a row from before {@code snapshot}, or from an earlier required one. */
    synchronized void requireProbe(LeafRelation relation, String snapshot) {
        if (!requiresCopy(relation)) {
            relations.add(relation);
            probeSnapshots.putIfAbsent(relation, snapshot);
        }
    }

    synchronized void addReads(RequiredReads other) {
        other.copyReasons.forEach(this::requireCopy);
        other.probeSnapshots.forEach(this::requireProbe);
        other.keys.forEach(this::requireKeys);
    }

    synchronized void completeProbe(LeafRelation relation) {
        probeSnapshots.remove(relation);
        if (!keys.containsKey(relation)) {
            relations.remove(relation);
        }
    }

    synchronized void completeKeys(LeafRelation relation) {
        removeKeys(relation);
        if (!probeSnapshots.containsKey(relation)) {
            relations.remove(relation);
        }
    }

    /** States that {@code relation} has been copied, or has left its table. */
    synchronized void removeRelation(LeafRelation relation) {
        relations.remove(relation);
        copyReasons.remove(relation);
        probeSnapshots.remove(relation);
        removeKeys(relation);
    }

    private void removeKeys(LeafRelation relation) {
        keyBytes -=
                listKeys(relation).stream().mapToLong(RequiredReads::countBytes).sum();
        keys.remove(relation);
    }

    private static long countBytes(List<String> key) {
        return key.stream()
                .mapToLong(value -> (long) VALUE_OVERHEAD_BYTES + value.length())
                .sum();
    }

    synchronized boolean isEmpty() {
        return relations.isEmpty();
    }

    /** Returns the relations with a required read, those that have waited longest first. */
    synchronized List<LeafRelation> listRelations() {
        return List.copyOf(relations);
    }

    synchronized boolean requiresCopy(LeafRelation relation) {
        return copyReasons.containsKey(relation);
    }

    synchronized Optional<String> findCopyReason(LeafRelation relation) {
        return Optional.ofNullable(copyReasons.get(relation));
    }

    synchronized Optional<String> findProbeSnapshot(LeafRelation relation) {
        return Optional.ofNullable(probeSnapshots.get(relation));
    }

    synchronized List<List<String>> listKeys(LeafRelation relation) {
        return List.copyOf(keys.getOrDefault(relation, Set.of()));
    }
}
