package dev.slicerelay.capture.feed;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.catalog.Attribute;
import dev.slicerelay.capture.catalog.TableFingerprint.Leaf;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.capture.horizon.FeedPoint.TableState;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.keys.KeyUpdates;
import dev.slicerelay.keys.MigrationColumns;
import dev.slicerelay.keys.MigrationEvidence;
import dev.slicerelay.keys.MigrationEvidence.Write;
import dev.slicerelay.keys.RowVersion;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.RecordPack;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link KeyEvidence} of a batch that crosses a change of the catalog. The batch's own decoding skips the tables that it
 * copies, so this reads their records again.
 */
final class KeyEvidenceReader {
    private final FeedPoint start;
    private final FeedPoint end;
    private final KeyUpdates updates;
    private final Path spillDirectory;
    private final List<MigrationEvidence> migrations = new ArrayList<>();
    private final Map<Long, LeafReader> readersByRelation = new HashMap<>();

    /** By table id, the columns whose values a record may omit. They cannot identify a row. */
    private final Map<Long, Set<Integer>> omittedColumnIds;

    private boolean hasNewOmittedColumn;

    /** {@code migration} is null if the table keeps its key. */
    private record LeafReader(
            MigrationColumns columns,
            KeyRecordParser parser,
            @Nullable MigrationEvidence migration) {}

    private KeyEvidenceReader(
            FeedPoint start,
            FeedPoint end,
            KeyUpdates updates,
            Path spillDirectory,
            Map<Long, Set<Integer>> omittedColumnIds) {
        this.omittedColumnIds = omittedColumnIds;
        this.start = start;
        this.end = end;
        this.updates = updates;
        this.spillDirectory = spillDirectory;
    }

    /** {@code decodedUpdates} are those that the decoding of the batch has found. */
    static KeyEvidence readEvidence(
            Connection connection, FeedPoint start, FeedPoint end, KeyUpdates decodedUpdates, Path spillDirectory)
            throws SQLException {
        Map<Long, Set<Integer>> omittedColumnIds = new HashMap<>();
        while (true) {
            KeyEvidenceReader reader =
                    new KeyEvidenceReader(start, end, decodedUpdates, spillDirectory, omittedColumnIds);
            KeyEvidence evidence = reader.readTables(connection);
            if (!reader.hasNewOmittedColumn) {
                return evidence;
            }
            evidence.close();
        }
    }

    private KeyEvidence readTables(Connection connection) throws SQLException {
        SchemaDiff diff =
                SchemaDiff.between(start.definition().schema(), end.definition().schema());
        for (int table : end.listTables().stream().toArray()) {
            if (diff.getPreviousIndex(table) != SchemaDiff.ABSENT) {
                addTable(table, start.getTable(diff.getPreviousIndex(table)), end.getTable(table));
            }
        }
        KeyEvidence evidence = new KeyEvidence(updates, migrations);
        try {
            readRecords(connection);
            return evidence;
        } catch (SQLException | RuntimeException e) {
            evidence.close();
            throw e;
        }
    }

    private void addTable(int table, TableState before, TableState after) {
        if (DecisionTable.keepsEveryLeaf(before, after)) {
            return;
        }
        Set<Integer> rewrittenKeyIds = findRewrittenKeyIds(before, after);
        boolean mayChangeKeyValues = !rewrittenKeyIds.isEmpty()
                || KeyFormat.forTable(before.table()).computeHash()
                        != KeyFormat.forTable(after.table()).computeHash();
        if (before.table().id() != after.table().id()
                || (DecisionTable.chooseActions(table, Optional.of(before), after).values().stream()
                                .noneMatch(LeafAction.Copy.class::isInstance)
                        && !mayChangeKeyValues)) {
            return;
        }
        Map<Long, RecordLayouts> leaves = new HashMap<>();
        after.fingerprint().leaves().forEach((id, leaf) -> {
            Leaf previous = before.fingerprint().leaves().get(id);
            if (previous != null) {
                leaves.put(
                        id,
                        new RecordLayouts(previous, leaf, after.fingerprint().labels()));
            }
        });
        Set<Integer> continuedIds = new HashSet<>(findContinuedIds(before.table(), after.table(), leaves.values()));
        continuedIds.removeAll(omittedColumnIds.getOrDefault(after.table().id(), Set.of()));
        MigrationColumns columns = new MigrationColumns(before.table(), after.table(), continuedIds, rewrittenKeyIds);
        boolean isMigration = after.table().hasSyntheticKey()
                ? !after.table().hasSameLayout(before.table())
                : !columns.keepsKeyColumns() || mayChangeKeyValues;
        if (!isMigration
                && (after.table().hasSyntheticKey()
                        || before.fingerprint()
                                .hasAlteredType(after.fingerprint().typeVersions()))) {
            return;
        }
        MigrationEvidence migration = isMigration ? new MigrationEvidence(columns, spillDirectory) : null;
        if (migration != null) {
            migrations.add(migration);
            if (leaves.size() != before.fingerprint().leaves().size()
                    || leaves.size() != after.fingerprint().leaves().size()
                    || !leaves.values().stream().allMatch(KeyEvidenceReader::hasOneRecordPerWrite)) {
                migration.recordMissingRecord();
            }
        }
        updates.removeTable(after.table().id());
        leaves.forEach((id, layouts) -> readersByRelation.put(
                id,
                new LeafReader(
                        columns,
                        new KeyRecordParser(
                                columns,
                                layouts,
                                new RecordParser(end.definition().schema(), table, layouts)),
                        migration)));
    }

    /** {@code ALTER COLUMN ... TYPE ... USING} replaces the relation's file and the column's catalog row, even if the type stays. */
    private static Set<Integer> findRewrittenKeyIds(TableState before, TableState after) {
        Set<Integer> ids = new HashSet<>();
        after.fingerprint().leaves().forEach((leafId, leaf) -> {
            Leaf earlier = before.fingerprint().leaves().get(leafId);
            if (earlier == null || earlier.fileNode() == leaf.fileNode()) {
                return;
            }
            addAlteredKeyIds(before.table(), earlier, leaf, ids);
            addAlteredKeyIds(after.table(), leaf, earlier, ids);
        });
        return ids;
    }

    /** Adds the key columns that {@code table} has in {@code leaf}, and that {@code otherLeaf} lacks or has in another version. */
    private static void addAlteredKeyIds(Table table, Leaf leaf, Leaf otherLeaf, Set<Integer> ids) {
        for (Column column : table.hasSyntheticKey() ? List.<Column>of() : table.getColumns(table.keyColumns())) {
            Attribute attribute = leaf.getAttribute(column.id());
            Attribute other = otherLeaf.findAttributeByNumber(attribute.number());
            if (other == null || other.version() != attribute.version()) {
                ids.add(column.id());
            }
        }
    }

    private static boolean hasOneRecordPerWrite(RecordLayouts layouts) {
        return layouts.before().triggerVersion().equals(layouts.after().triggerVersion())
                && layouts.after().countTriggers() == 1;
    }

    /** A column that a rule uses passes its id to the column that takes its name. */
    private static Set<Integer> findContinuedIds(Table previous, Table table, Collection<RecordLayouts> leaves) {
        return table.getSourceColumns().stream()
                .map(Column::id)
                .filter(id -> previous.getSourceColumns().stream().anyMatch(column -> column.id() == id))
                .filter(id -> leaves.stream()
                        .allMatch(layouts -> layouts.before().getAttribute(id).number()
                                == layouts.after().getAttribute(id).number()))
                .collect(Collectors.toSet());
    }

    private void readRecords(Connection connection) throws SQLException {
        if (readersByRelation.isEmpty()) {
            return;
        }
        // Each record after the first horizon of the last state has the layout of that state.
        long stateId = end.horizon().catalogStateId();
        Horizon lastChange = Horizons.readRange(connection, stateId, stateId).stream()
                .filter(horizon -> horizon.getNumber() > start.horizon().getNumber())
                .findFirst()
                .orElse(end.horizon());
        String relationIds =
                readersByRelation.keySet().stream().map(String::valueOf).collect(Collectors.joining(","));
        JournalStream tuples = new JournalStream(
                connection,
                "SELECT * FROM (" + JournalStream.formatQuery(List.of(start.horizon(), lastChange, end.horizon()))
                        + ") record WHERE relation = ANY ('{" + relationIds + "}')");
        for (JournalTuple tuple = tuples.readTuple(); tuple != null; tuple = tuples.readTuple()) {
            LeafReader reader = requireNonNull(readersByRelation.get(tuple.relation()));
            for (RecordPack.Images images : tuple.splitPack()) {
                List<Write> writes = images.kind() == RecordPack.Kind.DOUBTFUL
                        ? List.of()
                        : reader.parser().parseRecord(images, tuple.batchIndex() > 1);
                if (images.kind() == RecordPack.Kind.PARTIAL && reader.migration() != null) {
                    hasNewOmittedColumn |= omittedColumnIds
                            .computeIfAbsent(reader.columns().table().id(), _ -> new HashSet<>())
                            .addAll(reader.parser().listOmittedColumnIds(images));
                }
                addRecord(reader, writes);
            }
        }
        if (!Horizons.coversRange(
                connection, start.horizon().position(), end.horizon().position())) {
            throw new JournalGapException(start.horizon().position());
        }
    }

    private void addRecord(LeafReader reader, List<Write> writes) {
        MigrationEvidence migration = reader.migration();
        if (migration != null && writes.isEmpty()) {
            migration.recordMissingRecord();
        } else if (migration != null) {
            migration.addRecord(writes);
        }
        if (writes.size() == 1 && reader.columns().keepsKeyColumns()) {
            byte[] oldKey = Optional.ofNullable(writes.getFirst().oldVersion())
                    .map(RowVersion::key)
                    .orElse(null);
            byte[] newKey = Optional.ofNullable(writes.getFirst().newVersion())
                    .map(RowVersion::key)
                    .orElse(null);
            if (oldKey != null && newKey != null && !Arrays.equals(oldKey, newKey)) {
                updates.addKeys(reader.columns().table().id(), oldKey, newKey);
            }
        }
    }
}
