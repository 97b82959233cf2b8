package dev.slicerelay.keys;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Follows rows of one table back through the {@link KeyLog}, to the keys that they had at an earlier horizon. Not thread-safe.
 *
 * <p>The copies of a row in a table without a key are interchangeable, so the log has their keys without a number, and each entry
 * serves one row. If several rows have a key at once, the one that reached it last takes the entry, because it was there the shortest.
 */
public final class KeyTracer {
    private final KeyLog log;
    private final Table table;
    private final long fromHorizon;
    private final long toHorizon;
    private final List<LoggedMigration> migrations;
    private final LongSet usedEntryIds = new LongOpenHashSet();

    /** A row on its way back. */
    private static final class Trace {
        final byte[] finalKey;
        byte[] key;
        KeyOrigin.Kind kind = KeyOrigin.Kind.KNOWN;
        boolean wasUpdated;

        Trace(byte[] finalKey, byte[] key) {
            this.finalKey = finalKey;
            this.key = key;
        }
    }

    KeyTracer(KeyLog log, Table table, long fromHorizon, long toHorizon) {
        this.log = log;
        this.table = table;
        this.fromHorizon = fromHorizon;
        this.toHorizon = toHorizon;
        // An office at a horizon inside a batch has only its key format to show whether it has had the migration.
        migrations = log.listMigrations(table.id(), fromHorizon, toHorizon).stream()
                .filter(migration -> migration.startHorizon() >= fromHorizon
                        || migration.previousFormat().computeHash()
                                != migration.format().computeHash())
                .toList();
    }

    public boolean hasMigration() {
        return !migrations.isEmpty();
    }

    /** Returns whether each row that no update has given another key has the text of its previous key. */
    public boolean isCopy() {
        return migrations.stream().allMatch(migration -> migration.outcome() == LoggedMigration.Outcome.COPY);
    }

    /** A declaration says nothing about a migration after its {@code horizon}, and a copy does not undo an earlier renumbering. */
    public boolean acceptsDeclaration(long horizon, KeyDeclaration.Match match) {
        return migrations.stream().allMatch(migration -> migration.startHorizon() < horizon)
                && (match != KeyDeclaration.Match.COPY
                        || migrations.stream()
                                .noneMatch(migration -> migration.outcome() == LoggedMigration.Outcome.COMPLETE));
    }

    public KeyFormat getPreviousFormat() {
        return hasMigration() ? migrations.getFirst().previousFormat() : KeyFormat.forTable(table);
    }

    /** Returns the origins of the rows with {@code keys}, except those that {@link #isCopy} implies. No previous key has a copy number. */
    public List<KeyOrigin> traceKeys(List<byte[]> keys) {
        KeyFormat format = KeyFormat.forTable(table);
        List<Trace> traces = keys.stream()
                .map(key -> new Trace(key, format.removeCopyNumber(key)))
                .toList();
        long maxSequence = KeyLog.getUpdateSequence(toHorizon);
        for (LoggedMigration migration : migrations.reversed()) {
            undoUpdates(traces, migration.getSequence(), maxSequence);
            traces.stream()
                    .filter(trace -> trace.kind == KeyOrigin.Kind.KNOWN)
                    .forEach(trace -> undoMigration(trace, migration));
            maxSequence = migration.getSequence() - 1;
        }
        undoUpdates(traces, KeyLog.getUpdateSequence(fromHorizon), maxSequence);
        boolean isCopy = isCopy();
        return traces.stream()
                .filter(trace -> !isCopy || trace.wasUpdated || trace.kind != KeyOrigin.Kind.KNOWN)
                .map(trace -> new KeyOrigin(
                        trace.finalKey, trace.kind, trace.kind == KeyOrigin.Kind.KNOWN ? trace.key : new byte[0]))
                .toList();
    }

    private void undoMigration(Trace trace, LoggedMigration migration) {
        byte[] previousKey = migration.outcome() == LoggedMigration.Outcome.COPY
                ? migration.format().convertKey(trace.key, migration.previousFormat())
                : log.listEntries(table.id(), trace.key, migration.getSequence()).stream()
                        .filter(entry -> usedEntryIds.add(entry.id()))
                        .findFirst()
                        .map(KeyLog.Entry::previousKey)
                        .orElse(null);
        if (previousKey != null) {
            trace.key = previousKey;
        } else {
            trace.kind = migration.outcome() == LoggedMigration.Outcome.PARTIAL
                    ? KeyOrigin.Kind.UNKNOWN
                    : KeyOrigin.Kind.NEW;
        }
    }

    /** Undoes the batches in a range of sequences, the last one first. The updates of one batch are simultaneous. */
    private void undoUpdates(List<Trace> traces, long afterSequence, long maxSequence) {
        if (!log.hasUpdates(table.id(), afterSequence)) {
            return;
        }
        Map<ByteBuffer, Deque<Trace>> tracesByKey = new HashMap<>();
        NavigableMap<Long, Set<ByteBuffer>> keysBySequence = new TreeMap<>();
        List<Trace> arrivals = traces.stream()
                .filter(trace -> trace.kind == KeyOrigin.Kind.KNOWN)
                .toList();
        Set<ByteBuffer> keys = new LinkedHashSet<>();
        for (long limit = maxSequence; ; ) {
            for (Trace trace : arrivals) {
                tracesByKey
                        .computeIfAbsent(ByteBuffer.wrap(trace.key), _ -> new ArrayDeque<>())
                        .push(trace);
                keys.add(ByteBuffer.wrap(trace.key));
            }
            for (ByteBuffer key : keys) {
                Trace first = requireNonNull(tracesByKey.get(key)).peek();
                long sequence = first == null
                        ? 0
                        : log.findLastSequence(table.id(), first.key, afterSequence, limit, fromHorizon);
                if (sequence > 0) {
                    keysBySequence
                            .computeIfAbsent(sequence, _ -> new LinkedHashSet<>())
                            .add(key);
                }
            }
            Map.Entry<Long, Set<ByteBuffer>> batch = keysBySequence.pollLastEntry();
            if (batch == null) {
                return;
            }
            keys = batch.getValue();
            arrivals = new ArrayList<>();
            for (ByteBuffer key : keys) {
                undoEntries(requireNonNull(tracesByKey.get(key)), batch.getKey(), arrivals);
            }
            limit = batch.getKey() - 1;
        }
    }

    /** Removes the traces that have an entry from {@code traces}, which share a key, and adds those that continue to {@code moved}. */
    private void undoEntries(Deque<Trace> traces, long sequence, List<Trace> moved) {
        for (KeyLog.Entry entry : traces.isEmpty()
                ? List.<KeyLog.Entry>of()
                : log.listEntries(table.id(), traces.element().key, sequence)) {
            if (traces.isEmpty() || !usedEntryIds.add(entry.id())) {
                continue;
            }
            Trace trace = traces.pop();
            byte[] previousKey = entry.previousKey();
            if (previousKey == null) {
                trace.kind = KeyOrigin.Kind.NEW;
            } else {
                trace.key = previousKey;
                trace.wasUpdated = true;
                moved.add(trace);
            }
        }
    }
}
