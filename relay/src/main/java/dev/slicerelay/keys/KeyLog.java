package dev.slicerelay.keys;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The previous key of each row whose key a batch has changed. It belongs to one store, and has its file only after the first change.
 *
 * <p>The capture thread writes, through a {@link KeyRecorder}. Any thread may call {@link #hasChanges} and {@link #createTracer}.
 */
public final class KeyLog implements AutoCloseable {
    private static final Duration RETENTION = Duration.ofDays(90);
    /** About 3 GB. A table without a key has an entry for each update. */
    private static final long MAX_ENTRY_COUNT = 20_000_000;
    /** Bounds the delay of the batch after a checkpoint. */
    private static final int MAX_PRUNED_ENTRY_COUNT = 200_000;

    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private final Path file;
    private final List<LoggedMigration> migrations = new CopyOnWriteArrayList<>();
    /** By table id. */
    private final Map<Long, Long> lastUpdateSequences = new ConcurrentHashMap<>();

    private final Object readerLock = new Object();

    private @Nullable KeyDatabase writer;
    private @Nullable KeyDatabase reader;
    private boolean isClosed;
    private volatile @Nullable UncheckedIOException readFailure;
    private Position start = Position.NONE;
    private Position end = Position.NONE;
    private boolean isInTransaction;
    private boolean hasUnsyncedWrites;

    /** {@code previousKey} is null if the row with the entry's key has left that key. */
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(long id, byte @Nullable [] previousKey) {}

    /** Opens the log of the store {@code storeId}, which is at {@code position}, and deletes all other files of {@code directory}. */
    public KeyLog(Path directory, long storeId, Position position) throws IOException {
        this.directory = directory;
        String name = "log-" + FORMAT_VERSION + "-" + HexFormat.of().toHexDigits(storeId) + ".db";
        file = directory.resolve(name);
        if (Files.exists(directory)) {
            try (Stream<Path> files = Files.list(directory)) {
                for (Path other : files.filter(
                                path -> !path.getFileName().toString().startsWith(name))
                        .toList()) {
                    Files.delete(other);
                }
            }
        }
        if (Files.exists(file)) {
            try {
                readState(getUpdateSequence(position.horizon()));
            } catch (UncheckedIOException e) {
                LoggerFactory.getLogger(KeyLog.class)
                        .warn("Discarding the damaged log of key changes: {}", e.getMessage());
                closeWriter();
                KeyDatabase.deleteFiles(file);
            }
        }
    }

    static long getMigrationSequence(long horizon) {
        return 2 * horizon;
    }

    static long getUpdateSequence(long horizon) {
        return 2 * horizon + 1;
    }

    /** Discards the batches after {@code lastSequence}, which the store will apply again. */
    private void readState(long lastSequence) {
        KeyDatabase database = getWriter();
        database.executeUpdate(
                "DELETE FROM key_change WHERE id > coalesce((SELECT id FROM key_change WHERE sequence <= ? ORDER BY id DESC LIMIT 1), 0)",
                lastSequence);
        database.executeUpdate("DELETE FROM key_migration WHERE sequence > ?", lastSequence);
        database.queryRows(
                        "SELECT table_id, sequence FROM last_update",
                        result -> Map.entry(result.getLong(1), result.getLong(2)))
                .forEach(entry -> lastUpdateSequences.put(entry.getKey(), entry.getValue()));
        migrations.addAll(database.queryRows(
                "SELECT table_id, sequence / 2 - span, sequence / 2, previous_format, format, outcome FROM key_migration ORDER BY sequence",
                result -> new LoggedMigration(
                        result.getLong(1),
                        result.getLong(2),
                        result.getLong(3),
                        KeyFormat.decodeFormat(result.getBytes(4)),
                        KeyFormat.decodeFormat(result.getBytes(5)),
                        LoggedMigration.Outcome.valueOf(result.getString(6)))));
    }

    /** Returns false if no key of the table has changed after {@code horizon}. Never blocks. */
    public boolean hasChanges(long tableId, long horizon) {
        return hasUpdates(tableId, getUpdateSequence(horizon))
                || !listMigrations(tableId, horizon, Long.MAX_VALUE).isEmpty();
    }

    /** Returns false if no key of any table has changed after {@code horizon}. Never blocks. */
    public boolean hasChanges(long horizon) {
        return lastUpdateSequences.values().stream().anyMatch(sequence -> sequence > getUpdateSequence(horizon))
                || migrations.stream().anyMatch(migration -> migration.horizon() > horizon);
    }

    public KeyTracer createTracer(Table table, long fromHorizon, long toHorizon) {
        return new KeyTracer(this, table, fromHorizon, toHorizon);
    }

    /** Returns the migrations in the form that an office of release 0.3.0 uses. */
    public KeyComparisons getComparisons() {
        KeyComparisons comparisons = KeyComparisons.NONE;
        for (LoggedMigration migration : migrations) {
            comparisons = comparisons.withMigration(
                    migration.tableId(),
                    migration.previousFormat(),
                    migration.format(),
                    switch (migration.outcome()) {
                        case COPY -> Optional.of(true);
                        case COMPLETE -> Optional.of(false);
                        case PARTIAL -> Optional.empty();
                    });
        }
        return comparisons;
    }

    Path getDirectory() {
        return directory;
    }

    boolean hasUpdates(long tableId, long afterSequence) {
        return lastUpdateSequences.getOrDefault(tableId, 0L) > afterSequence;
    }

    /** Returns those that end after {@code fromHorizon}, and not after {@code toHorizon}, in their order. */
    List<LoggedMigration> listMigrations(long tableId, long fromHorizon, long toHorizon) {
        return migrations.stream()
                .filter(migration -> migration.tableId() == tableId
                        && migration.horizon() > fromHorizon
                        && migration.horizon() <= toHorizon)
                .toList();
    }

    /** Returns the last sequence in a range that has an entry for {@code key} and starts at or after {@code fromHorizon}, or 0. */
    long findLastSequence(long tableId, byte[] key, long afterSequence, long maxSequence, long fromHorizon) {
        return queryRows(
                        "SELECT sequence FROM key_change WHERE table_id = ? AND key = ? AND sequence > ? AND sequence <= ?"
                                + " AND sequence / 2 - span >= ? ORDER BY sequence DESC LIMIT 1",
                        result -> result.getLong(1),
                        tableId,
                        key,
                        afterSequence,
                        maxSequence,
                        fromHorizon)
                .stream()
                .findFirst()
                .orElse(0L);
    }

    /** Returns several entries only for the copies of a row without a key. */
    List<Entry> listEntries(long tableId, byte[] key, long sequence) {
        return queryRows(
                "SELECT id, previous_key FROM key_change WHERE table_id = ? AND key = ? AND sequence = ?",
                result -> new Entry(result.getLong(1), result.getBytes(2)),
                tableId,
                key,
                sequence);
    }

    <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters) {
        synchronized (readerLock) {
            if (isClosed) {
                throw new IllegalStateException("the log of key changes is closed");
            }
            try {
                if (reader == null) {
                    reader = new KeyDatabase(file);
                }
                return reader.queryRows(sql, mapper, parameters);
            } catch (UncheckedIOException e) {
                readFailure = e;
                throw e;
            }
        }
    }

    /** Starts the entries of the batch between two positions. They are visible after {@link #commitBatch}. */
    void beginBatch(Position batchStart, Position batchEnd) {
        start = batchStart;
        end = batchEnd;
    }

    void addUpdate(long tableId, byte[] key, byte @Nullable [] previousKey) {
        long sequence = getUpdateSequence(end.horizon());
        addEntry(tableId, key, sequence, previousKey);
        if (!Long.valueOf(sequence).equals(lastUpdateSequences.put(tableId, sequence))) {
            getWriter().executeUpdate("REPLACE INTO last_update VALUES (?, ?)", tableId, sequence);
        }
    }

    /** Precedes the {@link #addMigration} of the table. */
    void addMigratedKey(long tableId, byte[] key, byte[] previousKey) {
        addEntry(tableId, key, getMigrationSequence(end.horizon()), previousKey);
    }

    void addMigration(long tableId, KeyFormat previousFormat, KeyFormat format, LoggedMigration.Outcome outcome) {
        LoggedMigration migration =
                new LoggedMigration(tableId, start.horizon(), end.horizon(), previousFormat, format, outcome);
        beginTransaction()
                .executeUpdate(
                        "INSERT INTO key_migration VALUES (?, ?, ?, ?, ?, ?, ?)",
                        tableId,
                        migration.getSequence(),
                        end.horizon() - start.horizon(),
                        previousFormat.encodeFormat(),
                        format.encodeFormat(),
                        outcome.name(),
                        end.createdMicros());
        migrations.add(migration);
    }

    private void addEntry(long tableId, byte[] key, long sequence, byte @Nullable [] previousKey) {
        beginTransaction()
                .executeUpdate(
                        "INSERT INTO key_change VALUES (NULL, ?, ?, ?, ?, ?, ?)",
                        tableId,
                        key,
                        sequence,
                        end.horizon() - start.horizon(),
                        previousKey,
                        end.createdMicros());
    }

    private KeyDatabase beginTransaction() {
        if (!isInTransaction) {
            getWriter().executeUpdate("BEGIN");
            isInTransaction = true;
        }
        return getWriter();
    }

    void commitBatch() {
        if (isInTransaction) {
            getWriter().executeUpdate("COMMIT");
            isInTransaction = false;
            hasUnsyncedWrites = true;
        }
    }

    /** Appends the changes of another log, in the order of their horizons. {@code position} is that of the batch that has them. */
    public void importChanges(List<KeyChange> changes, Position position) {
        for (KeyChange change : changes) {
            beginBatch(
                    new Position(0, change.startHorizon(), 0),
                    new Position(0, change.horizon(), position.createdMicros()));
            switch (change) {
                case KeyChange.Row row
                when row.isMigration() -> addMigratedKey(row.tableId(), row.key(), requireNonNull(row.previousKey()));
                case KeyChange.Row row -> addUpdate(row.tableId(), row.key(), row.previousKey());
                case LoggedMigration migration ->
                    addMigration(
                            migration.tableId(), migration.previousFormat(), migration.format(), migration.outcome());
            }
        }
        commitBatch();
    }

    /** States that the migrations up to {@code lastSequence} may lack entries, so that a row without one does not count as new. */
    public void discardCompleteness(long lastSequence) {
        if (writer != null) {
            migrations.replaceAll(
                    migration -> migration.getSequence() <= lastSequence ? migration.withoutCompleteness() : migration);
            writer.executeUpdate(
                    "UPDATE key_migration SET outcome = 'PARTIAL' WHERE outcome = 'COMPLETE' AND sequence <= ?",
                    lastSequence);
            hasUnsyncedWrites = true;
        }
    }

    /** Throws if any thread has failed to read the log. The caller then rebuilds the store, which starts another log. */
    public void checkReads() {
        UncheckedIOException failure = readFailure;
        if (failure != null) {
            throw failure;
        }
    }

    /** Deletes some expired entries, and makes the others durable. Precedes a checkpoint of the store at {@code position}. */
    public void flushLog(Position position) {
        if (writer == null) {
            return;
        }
        long firstId = writer.queryLong("SELECT min(id) FROM key_change");
        String expired =
                "FROM key_change WHERE id < ? AND (created_micros < ? OR id <= (SELECT max(id) FROM key_change) - ?)";
        Object[] parameters = {
            firstId + MAX_PRUNED_ENTRY_COUNT,
            position.createdMicros() - TimeUnit.MICROSECONDS.convert(RETENTION),
            MAX_ENTRY_COUNT
        };
        long prunedSequence = writer.queryLong("SELECT max(sequence) " + expired, parameters);
        if (prunedSequence > 0) {
            discardCompleteness(prunedSequence);
            writer.executeUpdate("DELETE " + expired, parameters);
        }
        if (hasUnsyncedWrites) {
            writer.queryLong("PRAGMA wal_checkpoint(FULL)");
            hasUnsyncedWrites = false;
        }
    }

    private KeyDatabase getWriter() {
        if (writer == null) {
            writer = new KeyDatabase(file);
            writer.executeResource("create-log.sql");
        }
        return writer;
    }

    private void closeWriter() {
        try (KeyDatabase _ = writer) {
            writer = null;
        }
    }

    @Override
    public void close() {
        synchronized (readerLock) {
            isClosed = true;
            try (KeyDatabase _ = reader) {
                closeWriter();
            }
        }
    }
}
