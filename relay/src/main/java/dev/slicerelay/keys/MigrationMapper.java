package dev.slicerelay.keys;

import dev.slicerelay.keys.LoggedMigration.Outcome;
import dev.slicerelay.keys.MigrationEvidence.Write;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the previous key of each row of a table whose key a batch has replaced, and adds it to the {@link KeyLog}.
 *
 * <p>A row or a record that has both keys proves a pair. So does a content that only one row has before the migration and only one
 * after it, because every write has a record. A value that a record may have passed to another row proves nothing. The usual case, in
 * which the new key is a copy, takes one scan. Any other joins the rows in a temporary database.
 */
final class MigrationMapper {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationMapper.class);
    /** Above this size, a join would delay all offices for minutes. So the mapping is left to them if their own rows have both keys. */
    private static final long MAX_OPTIONAL_ROW_COUNT = 2_000_000;

    private final KeyLog log;
    private final MigrationEvidence evidence;
    private final MigrationColumns columns;
    private final KeyFormat previousFormat;
    private final KeyFormat format;
    private final StoredRows rows;
    private final int tableIndex;
    private final Function<byte[], RowVersion> parser;

    /** {@code rows} are those after the batch. */
    MigrationMapper(KeyLog log, MigrationEvidence evidence, StoredRows rows, int tableIndex) {
        this.log = log;
        this.evidence = evidence;
        this.rows = rows;
        this.tableIndex = tableIndex;
        columns = evidence.getColumns();
        previousFormat = columns.getPreviousFormat();
        format = columns.getFormat();
        parser = evidence.createParser(columns.table());
    }

    /** Returns false if the batch's {@link KeyUpdates} must follow, which the result does not include. It can do so only if {@code hasUpdates}. */
    boolean recordMigration(boolean hasUpdates) {
        boolean mayKeepKeys = columns.keepsKeyColumns() && hasUpdates && hasConvertibleKeys();
        if (mayKeepKeys && keepsKeyValues()) {
            addKeptKeys();
            return false;
        }
        if (!columns.keepsKeyColumns() && isStoredCopy()) {
            addMigration(Outcome.COPY);
        } else if (evidence.getPreviousRowCount() > MAX_OPTIONAL_ROW_COUNT
                && !columns.keepsKeyColumns()
                && (keepsPreviousKeyValues() || columns.areDuplicatesInterchangeable() || hasStoredKeys())) {
            addMigration(Outcome.PARTIAL);
        } else {
            Path file = log.getDirectory().resolve("mapping.db");
            try (KeyDatabase database = new KeyDatabase(file)) {
                loadRows(database);
                boolean hasReplacedKeys = columns.mayHaveRewrittenKey(format) && hasReplacedKeys(database);
                if (mayKeepKeys && !hasReplacedKeys) {
                    addKeptKeys();
                    return false;
                }
                matchRows(database, hasReplacedKeys);
                recordPairs(database);
            } finally {
                KeyDatabase.deleteFiles(file);
            }
        }
        return true;
    }

    private void addKeptKeys() {
        if (previousFormat.computeHash() != format.computeHash()) {
            addMigration(Outcome.COPY);
        }
    }

    private void addMigration(Outcome outcome) {
        LOG.info(
                "The key of table {} has changed, and the mapping of its rows is: {}",
                columns.table().getDisplayName(),
                outcome);
        log.addMigration(columns.table().id(), previousFormat, format, outcome);
    }

    /**
     * Returns true if no rewrite has changed a value of the new key. The earlier rows and the records then add up to the later rows, in
     * any order. This is the sum of {@code compute-rewrite.sql} as one hash, so it needs no join.
     */
    private boolean keepsKeyValues() {
        return !columns.mayHaveRewrittenKey(format) || isSumEmpty(RowVersion::key);
    }

    /** Returns whether the later rows have the previous key, and no rewrite has changed its values. */
    private boolean keepsPreviousKeyValues() {
        return columns.keepsPreviousKey()
                && (!columns.mayHaveRewrittenKey(previousFormat) || isSumEmpty(RowVersion::previousKey));
    }

    private boolean isSumEmpty(Function<RowVersion, byte @Nullable []> getKey) {
        long[] sum = {
            evidence.streamPreviousRows()
                            .mapToLong(row -> hashVersion(row, getKey))
                            .sum()
                    + evidence.streamWrites()
                            .mapToLong(write ->
                                    hashVersion(write.newVersion(), getKey) - hashVersion(write.oldVersion(), getKey))
                            .sum()
        };
        rows.scanImages(tableIndex, image -> sum[0] -= hashVersion(parser.apply(image), getKey));
        return sum[0] == 0;
    }

    private static long hashVersion(@Nullable RowVersion version, Function<RowVersion, byte @Nullable []> getKey) {
        if (version == null) {
            return 0;
        }
        byte[] key = getKey.apply(version);
        return key == null ? 0 : Hashing.addLong(Hashing.hashBytes(key), version.contentHash());
    }

    private boolean hasConvertibleKeys() {
        return evidence.streamPreviousRows().allMatch(row -> row.key() != null);
    }

    private boolean hasStoredKeys() {
        return columns.hadKey() && hasConvertibleKeys();
    }

    /** Returns whether all rows before or after the migration have equal keys, and no record may have changed either. */
    private boolean isStoredCopy() {
        if (previousFormat.isSynthetic()
                || format.isSynthetic()
                || evidence.getPreviousRowCount() == 0
                || evidence.streamWrites().anyMatch(MigrationMapper::changesKey)) {
            return false;
        }
        if (!columns.keepsPreviousKey()) {
            return columns.hadKey() && evidence.streamPreviousRows().allMatch(this::isCopy) && keepsKeyValues();
        }
        boolean[] isCopy = {true};
        rows.scanImages(tableIndex, image -> isCopy[0] = isCopy[0] && isCopy(parser.apply(image)));
        return isCopy[0] && keepsPreviousKeyValues();
    }

    private static boolean changesKey(Write write) {
        List<RowVersion> versions = write.listVersions();
        return !versions.getFirst().hasEqualKeys(versions.getLast());
    }

    private boolean isCopy(RowVersion row) {
        byte[] previousKey = row.previousKey();
        return previousKey != null
                && row.key() != null
                && Arrays.equals(previousFormat.convertKey(previousKey, format), row.key());
    }

    private void loadRows(KeyDatabase database) {
        database.executeResource("create-mapping.sql");
        evidence.streamPreviousRows()
                .forEach(row -> database.executeUpdate(
                        "INSERT INTO previous_row VALUES (?, ?, ?)", row.previousKey(), row.key(), row.contentHash()));
        rows.scanImages(tableIndex, image -> {
            RowVersion row = parser.apply(image);
            database.executeUpdate(
                    "INSERT INTO next_row VALUES (?, ?, ?)", row.previousKey(), row.key(), row.contentHash());
        });
        evidence.streamWrites().forEach(write -> loadWrite(database, write));
        if (!columns.rewrittenIds().isEmpty()) {
            loadVersions(database);
        }
        database.executeScript(
                "CREATE INDEX previous_row_key ON previous_row (previous_key); CREATE INDEX next_row_key ON next_row (key)");
    }

    private static void loadWrite(KeyDatabase database, Write write) {
        List<RowVersion> versions = write.listVersions();
        RowVersion first = versions.getFirst();
        RowVersion last = versions.getLast();
        boolean movesPreviousKey = !Arrays.equals(first.previousKey(), last.previousKey());
        // Beside the previous key, a write of the new one only fills it.
        boolean movesKey =
                !Arrays.equals(first.key(), last.key()) && (!write.isCertain() || first.previousKey() == null);
        boolean changesContent = versions.size() == 1 || first.contentHash() != last.contentHash();
        for (int index = 0; index < versions.size(); index++) {
            RowVersion version = versions.get(index);
            int count = write.getCount(index);
            if (movesPreviousKey && version.previousKey() != null) {
                database.executeUpdate(
                        "INSERT OR IGNORE INTO moved_previous_key VALUES (?)", (Object) version.previousKey());
            }
            if (movesKey && version.key() != null) {
                database.executeUpdate("INSERT OR IGNORE INTO moved_key VALUES (?)", (Object) version.key());
            }
            if (write.isCertain() && version.previousKey() != null && version.key() != null) {
                database.executeUpdate(
                        "INSERT INTO key_write VALUES (?, ?, ?)", version.previousKey(), version.key(), count);
            }
            if (changesContent
                    && (!write.isCertain()
                            || movesPreviousKey
                            || movesKey
                            || (version.previousKey() == null && version.key() == null))) {
                database.executeUpdate("INSERT OR IGNORE INTO moved_content VALUES (?)", version.contentHash());
            } else if (changesContent) {
                database.executeUpdate(
                        "INSERT INTO content_write VALUES (?, ?, ?, ?)",
                        version.previousKey(),
                        version.key(),
                        version.contentHash(),
                        count);
            }
        }
    }

    private void loadVersions(KeyDatabase database) {
        evidence.streamWrites().forEach(write -> {
            List<RowVersion> versions = write.listVersions();
            boolean isUpdate = versions.size() == 2;
            boolean isUnchanged = isUpdate
                    && versions.getFirst().contentHash() == versions.getLast().contentHash()
                    && Arrays.equals(
                            versions.getFirst().previousKey(),
                            versions.getLast().previousKey());
            for (int index = 0; index < versions.size(); index++) {
                RowVersion version = versions.get(index);
                database.executeUpdate(
                        "INSERT INTO written_version VALUES (?, ?, ?, ?, ?, ?)",
                        version.previousKey(),
                        version.key(),
                        version.contentHash(),
                        write.getCount(index),
                        isUpdate,
                        isUnchanged);
            }
        });
        evidence.streamAmbiguousContents()
                .forEach(content ->
                        database.executeUpdate("INSERT OR IGNORE INTO ambiguous_content VALUES (?)", content));
    }

    /** Returns whether a version of a row has lost its value of the new key without a record. */
    private static boolean hasReplacedKeys(KeyDatabase database) {
        database.executeResource("compute-rewrite.sql");
        return database.queryLong("SELECT EXISTS (SELECT 1 FROM replaced_version)") == 1;
    }

    private void matchRows(KeyDatabase database, boolean hasReplacedKeys) {
        if (!columns.keepsKeyColumns() && columns.mayHaveRewrittenKey(previousFormat)) {
            database.executeResource("exclude-previous-keys.sql");
        }
        if (columns.keepsPreviousKey() && !columns.keepsKeyColumns()) {
            acceptCandidates(database, "match-kept-keys.sql");
        }
        if (!hasReplacedKeys) {
            acceptCandidates(database, "match-filled-keys.sql");
        }
        if (evidence.hasAllRecords()) {
            database.executeResource("compute-contents.sql");
            acceptCandidates(
                    database, columns.areDuplicatesInterchangeable() ? "match-duplicates.sql" : "match-contents.sql");
            if (columns.keepsKeyColumns() && columns.mayHaveRewrittenKey(format)) {
                acceptCandidates(database, "match-rewritten-keys.sql");
            }
        }
        if (hasReplacedKeys && !hasRenumberedRow(database)) {
            acceptCandidates(database, "match-retyped-keys.sql");
        }
    }

    /** A key that has disappeared without a record shows a renumbering too. */
    private boolean hasRenumberedRow(KeyDatabase database) {
        return database.queryLong("SELECT EXISTS (SELECT 1 FROM renumbered_content)") == 1
                || database.queryLong(
                                "SELECT count(*) FROM pair p JOIN previous_row r USING (previous_key) WHERE p.key IS NOT r.key")
                        > 0
                || database.queryLong(
                                "SELECT count(*) FROM previous_row WHERE key ISNULL OR (key NOT IN (SELECT key FROM next_row) AND key NOT IN moved_key AND previous_key NOT IN moved_previous_key)")
                        > evidence.getDeleteCount();
    }

    private static void acceptCandidates(KeyDatabase database, String resource) {
        database.executeResource(resource);
        database.executeResource("accept-candidates.sql");
    }

    private void recordPairs(KeyDatabase database) {
        long tableId = columns.table().id();
        long pairCount = database.queryLong("SELECT count(*) FROM pair");
        boolean pairsEachRow = evidence.getPreviousRowCount() - pairCount <= evidence.getDeleteCount();
        List<KeyOrigin> updates = pairsEachRow && pairCount > 0 ? findUpdatesAfterCopy(database) : null;
        if (updates != null) {
            addMigration(Outcome.COPY);
            for (KeyOrigin update : updates) {
                log.addUpdate(tableId, update.key(), update.previousKey());
                log.addUpdate(tableId, update.previousKey(), null);
            }
            return;
        }
        database.scanPairs(
                "SELECT previous_key, key FROM pair ORDER BY key",
                (previousKey, key) -> log.addMigratedKey(
                        tableId, format.removeCopyNumber(key), previousFormat.removeCopyNumber(previousKey)));
        boolean isComplete = pairsEachRow
                || database.queryLong("SELECT count(*) FROM next_row") - pairCount <= evidence.getInsertCount();
        addMigration(isComplete ? Outcome.COMPLETE : Outcome.PARTIAL);
    }

    /** Returns the pairs that differ, in the new format, if each is a record's update of a copied key to an unused one, or else null. */
    private @Nullable List<KeyOrigin> findUpdatesAfterCopy(KeyDatabase database) {
        List<KeyOrigin> updates = new ArrayList<>();
        long maxCount = database.queryLong(
                "SELECT (SELECT count(*) FROM moved_key) + (SELECT count(*) FROM moved_previous_key)");
        boolean[] isCopy = {!previousFormat.isSynthetic() && !format.isSynthetic()};
        database.scanPairs("SELECT previous_key, key FROM pair", (previousKey, key) -> {
            byte[] copy = isCopy[0] ? previousFormat.convertKey(previousKey, format) : null;
            if (Arrays.equals(copy, key)) {
                return;
            }
            isCopy[0] = copy != null
                    && updates.size() < Math.min(maxCount, MAX_OPTIONAL_ROW_COUNT)
                    && database.queryLong(
                                    "SELECT (?1 IN moved_previous_key OR ?2 IN moved_key) AND NOT EXISTS (SELECT 1 FROM previous_row WHERE previous_key = ?3)",
                                    previousKey,
                                    copy,
                                    format.convertKey(key, previousFormat))
                            == 1;
            if (copy != null && isCopy[0]) {
                updates.add(KeyOrigin.forKnownRow(key, copy));
            }
        });
        return isCopy[0] ? updates : null;
    }
}
