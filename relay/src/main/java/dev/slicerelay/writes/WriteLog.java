package dev.slicerelay.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import java.sql.Array;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The decisions at the source, as one transaction reads and extends them. It holds the lock of each device whose writes it decides,
 * and the primary key of {@code write_log} stops two devices that send one write. Not thread-safe.
 */
final class WriteLog {
    private final Connection connection;
    private final Map<UUID, LogEntry> entries = new HashMap<>();
    private final Set<UUID> readKeys = new HashSet<>();
    private final Map<UUID, LogEntry> newEntries = new LinkedHashMap<>();
    private final Map<List<?>, Receipt> receipts = new LinkedHashMap<>();

    /** Has the locked devices. */
    private final Map<Device, Long> lastNumbers = new HashMap<>();

    private long nowMicros;

    private record Receipt(Device device, long nonce, long number, LogEntry entry) {}

    private WriteLog(Connection connection) {
        this.connection = connection;
    }

    /** Begins a transaction that has the locks of those {@code devices} that are free, and knows the entries with {@code keys}. */
    static WriteLog beginTransaction(Connection connection, List<Device> devices, Collection<UUID> keys)
            throws SQLException {
        WriteLog log = new WriteLog(connection);
        try (StatementPipeline pipeline = new StatementPipeline(connection)) {
            // Each statement has a new snapshot, so the later ones see all that the last holder of a lock has
            // committed.
            pipeline.addStatements("BEGIN");
            pipeline.addStatements(getSql("lock-devices.sql"), (Object)
                    devices.stream().mapToLong(Device::computeLockKey).toArray());
            pipeline.addStatements(
                    getSql("read-receipt-numbers.sql"),
                    toTexts(devices, Device::officeId),
                    toTexts(devices, Device::name));
            pipeline.addStatements(getSql("read-log.sql"), (Object) toTexts(keys, UUID::toString));
            List<Map.Entry<Boolean, Long>> locks =
                    pipeline.readRows(row -> Map.entry(row.getBoolean(1), row.getLong(2)));
            log.nowMicros = locks.getFirst().getValue();
            Iterator<Long> numbers = pipeline.readRows(row -> row.getLong(1)).iterator();
            for (int index = 0; index < devices.size(); index++) {
                long number = Math.max(numbers.next(), log.nowMicros);
                if (locks.get(index).getKey()) {
                    log.lastNumbers.put(devices.get(index), number);
                }
            }
            log.addReadEntries(keys, pipeline.readRows(WriteLog::readEntry));
        }
        return log;
    }

    boolean hasLock(Device device) {
        return lastNumbers.containsKey(device);
    }

    long getNowMicros() {
        return nowMicros;
    }

    @Nullable
    LogEntry findEntry(UUID key) throws SQLException {
        if (!readKeys.contains(key)) {
            addReadEntries(List.of(key), Sql.queryRows(connection, getSql("read-log.sql"), WriteLog::readEntry, (Object)
                    new String[] {key.toString()}));
        }
        return entries.get(key);
    }

    private void addReadEntries(Collection<UUID> keys, List<LogEntry> found) {
        readKeys.addAll(keys);
        found.forEach(entry -> entries.put(entry.key(), entry));
    }

    private static LogEntry readEntry(ResultSet row) throws SQLException {
        Array tableIds = row.getArray("table_ids");
        return new LogEntry(
                row.getObject("write_key", UUID.class),
                row.getLong("digest"),
                row.getLong("names_id"),
                row.getBoolean("is_reused"),
                row.getString("device"),
                LogEntry.State.valueOf(row.getString("state").toUpperCase(Locale.ROOT)),
                row.getString("reason"),
                row.getString("result"),
                tableIds == null ? List.of() : List.of((Long[]) tableIds.getArray()));
    }

    /** Stores {@code entry} at the commit, in place of the one that {@link #findEntry} has returned for its key. */
    void putEntry(LogEntry entry) throws SQLException {
        if (entries.put(entry.key(), entry) != null && !newEntries.containsKey(entry.key())) {
            Sql.executeUpdate(connection, "DELETE FROM slicerelay.write_log WHERE write_key = ?", entry.key());
        }
        newEntries.put(entry.key(), entry);
    }

    /** Issues a receipt for the outbox row with {@code nonce}, and returns its number. */
    long addReceipt(Device device, long nonce, LogEntry entry) {
        long number = lastNumbers.merge(device, 1L, Long::sum);
        receipts.put(List.of(device.officeId(), nonce), new Receipt(device, nonce, number, entry));
        return number;
    }

    /** Keeps a write for an operator, or updates the rejection of one that is kept. */
    void storeRejectedWrite(RejectedWrite rejected) throws SQLException {
        OfficeWrite write = rejected.write();
        Sql.executeUpdate(
                connection,
                getSql("store-rejected-write.sql"),
                rejected.key().toString(),
                rejected.number(),
                rejected.officeId(),
                rejected.device(),
                write.writeId().getBytes(UTF_8),
                rejected.nonces().stream().mapToLong(Long::longValue).toArray(),
                write.operations().getBytes(UTF_8),
                write.byteCount(),
                new long[] {
                    write.position().epoch(),
                    write.position().horizon(),
                    write.position().createdMicros()
                },
                write.namesId(),
                write.lostResult() == null ? null : write.lostResult().getBytes(UTF_8),
                rejected.cause().getCode(),
                rejected.reason(),
                rejected.serverMessage(),
                toTexts(rejected.waivedCauses(), Cause::getCode),
                rejected.disprovenOperations().stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
    }

    /** Lets a later retry of the rejected write with {@code key} also reach the outbox row with {@code nonce}. */
    void addRejectedNonce(UUID key, long nonce) throws SQLException {
        Sql.executeUpdate(connection, getSql("add-rejected-nonce.sql"), key.toString(), nonce);
    }

    void deleteRejectedWrite(UUID key) throws SQLException {
        Sql.executeUpdate(connection, "DELETE FROM slicerelay.rejected_write WHERE write_key = ?", key);
    }

    /** Stores the new entries and receipts, and commits. With {@code rules}, it fails if those are outdated. */
    void commitTransaction(@Nullable SourceRules rules) throws SQLException {
        try (StatementPipeline pipeline = new StatementPipeline(connection)) {
            pipeline.addStatements(getSql("prepare-commit.sql"));
            Collection<LogEntry> added = newEntries.values();
            pipeline.addStatements(
                    getSql("insert-log.sql"),
                    toTexts(added, entry -> entry.key().toString()),
                    added.stream().mapToLong(LogEntry::digest).toArray(),
                    added.stream().mapToLong(LogEntry::namesId).toArray(),
                    added.stream().map(LogEntry::isReused).toArray(Boolean[]::new),
                    toTexts(added, LogEntry::device),
                    toTexts(added, entry -> entry.state().getCode()),
                    toTexts(added, LogEntry::reason),
                    toTexts(added, LogEntry::result),
                    toTexts(added, WriteLog::formatTableIds));
            Collection<Receipt> issued = receipts.values();
            pipeline.addStatements(
                    getSql("store-receipts.sql"),
                    issued.stream().mapToLong(Receipt::nonce).toArray(),
                    toTexts(issued, receipt -> receipt.device.officeId()),
                    toTexts(issued, receipt -> receipt.device.name()),
                    issued.stream().mapToLong(Receipt::number).toArray(),
                    toTexts(issued, receipt -> receipt.entry.state().getCode()),
                    toTexts(issued, receipt -> receipt.entry.reason()),
                    toTexts(issued, receipt -> receipt.entry.result()));
            if (rules != null) {
                rules.addCheck(pipeline);
            }
            pipeline.addStatements("COMMIT");
            var _ = pipeline.readRows(_ -> true);
        }
    }

    void rollBackTransaction() throws SQLException {
        Sql.executeScript(connection, "ROLLBACK");
    }

    private static @Nullable String formatTableIds(LogEntry entry) {
        return entry.tableIds().isEmpty()
                ? null
                : ValueText.formatArray(
                        entry.tableIds().stream().map(String::valueOf).toList());
    }

    private static <T> String[] toTexts(Collection<T> elements, Function<T, @Nullable String> getText) {
        return elements.stream().map(getText).toArray(String[]::new);
    }

    static String getSql(String name) {
        return Sql.getResource(WriteLog.class, name);
    }
}
