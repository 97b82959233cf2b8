package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored rows that violate a new foreign key, and their descendants, into held inserts, as a fresh load would. The
 * source can have such rows under a NOT VALID key, and the office can have an outdated version of a row that is valid now.
 *
 * <p>An attempt deletes all of them as one group, in a savepoint. A row whose delete is blocked retains its ancestors, so
 * their other descendants need not leave. The attempt is then undone, and repeated without the blocked rows. Each repetition
 * excludes more rows, so this ends, usually with the second attempt. Orphans that stay are listed in {@link OrphanTable}.
 */
public final class OrphanEvictor {
    private static final int MAX_BATCH_BYTES = 128 * 1024;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final List<ForeignKey> uncheckedKeys;
    private @Nullable BitSet triggerFiringTables;

    /** {@code uncheckedKeys} are the foreign keys that stored rows may violate. */
    public OrphanEvictor(
            Dialect dialect,
            BoundSchema schema,
            PendingChanges pending,
            ChangeWriter writer,
            List<ForeignKey> uncheckedKeys) {
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
        this.uncheckedKeys = uncheckedKeys;
    }

    /** Evicts the orphans and the rows with {@code unconvertedValues}, and queues the pending changes that this may have unblocked. */
    public void evictOrphans(UnconvertedValues unconvertedValues) throws SQLException {
        try (PendingChanges keptRows = new PendingChanges(schema.getSchema())) {
            boolean evicted = false;
            while (!evicted) {
                try (PendingChanges candidates = new PendingChanges(schema.getSchema())) {
                    findCandidates(candidates, keptRows, unconvertedValues);
                    evicted = candidates.listTables().isEmpty() || tryEviction(candidates, keptRows);
                }
            }
            forEachBlocked(keptRows, this::recordOrphans);
        }
    }

    /** Adds an insert to {@code candidates} for each row to evict and each of its descendants, except {@code keptRows}. */
    private void findCandidates(PendingChanges candidates, PendingChanges keptRows, UnconvertedValues unconvertedValues)
            throws SQLException {
        BitSet unscannedTables = new BitSet();
        uncheckedKeys.forEach(key -> unscannedTables.set(key.childTable()));
        unconvertedValues.forEachRow(schema, pending, writer, row -> {
            if (!row.isDelete()
                    && !mayFireDeleteTrigger(row.table)
                    && candidates.findChange(row.table, row.key) == null
                    && keptRows.findChange(row.table, row.key) == null) {
                candidates.putChange(copyChange(row, row.storedImage), Phase.BLOCKED);
                unscannedTables.or(findChildTables(row.table));
            }
        });
        ReferenceChecker checker = new ReferenceChecker(dialect.getRowStatements(), writer, schema, candidates);
        while (!unscannedTables.isEmpty()) {
            BoundTable table = schema.getTable(unscannedTables.nextSetBit(0));
            unscannedTables.clear(table.getIndex());
            List<ParentLink> uncheckedLinks = new ArrayList<>(table.getParentLinks());
            uncheckedLinks.removeIf(link -> link.reference() == null
                    || !uncheckedKeys.contains(link.reference().getForeignKey()));
            BitSet childTables = findChildTables(table.getIndex());
            scanReferences(table, batch -> {
                checker.checkParentsExist(table, uncheckedLinks, batch);
                checker.checkPendingParents(table, batch);
                List<Change> found = new ArrayList<>();
                for (Change row : Change.selectMatching(batch, change -> change.pendingCause != null)) {
                    if (candidates.findChange(row.table, row.key) == null
                            && keptRows.findChange(row.table, row.key) == null) {
                        found.add(row);
                    }
                }
                writer.readStoredImages(table, found, rows -> {
                    for (Change row : Change.selectMatching(rows, change -> change.storedImage != null)) {
                        candidates.putChange(copyChange(row, row.storedImage), Phase.BLOCKED);
                        unscannedTables.or(childTables);
                    }
                });
            });
        }
    }

    /** Returns whether the table or a descendant has a delete trigger, which may remove the local data of a row that stays in the slice. */
    private boolean mayFireDeleteTrigger(int tableIndex) throws SQLException {
        if (triggerFiringTables == null) {
            BitSet tables = new BitSet();
            for (BoundTable table : schema.getTables()) {
                if (dialect.getSchemaStatements()
                        .hasDeleteTrigger(table.getLocal().name())) {
                    addWithAncestors(table.getIndex(), tables);
                }
            }
            triggerFiringTables = tables;
        }
        return triggerFiringTables.get(tableIndex);
    }

    private void addWithAncestors(int tableIndex, BitSet tables) {
        if (!tables.get(tableIndex)) {
            tables.set(tableIndex);
            schema.getSchema().foreignKeys().stream()
                    .filter(key -> key.childTable() == tableIndex)
                    .forEach(key -> addWithAncestors(key.parentTable(), tables));
        }
    }

    private BitSet findChildTables(int tableIndex) {
        BitSet childTables = new BitSet();
        schema.getSchema().foreignKeys().stream()
                .filter(key -> key.parentTable() == tableIndex)
                .forEach(key -> childTables.set(key.childTable()));
        return childTables;
    }

    /** Visits all rows, with their key and referencing columns, and NULL for the others, which may be large. */
    private void scanReferences(BoundTable table, SqlConsumer<List<Change>> consumer) throws SQLException {
        Set<Integer> columns = new HashSet<>(table.getTable().keyColumns());
        table.getParentLinks()
                .forEach(link -> link.lookup().matches().forEach(match -> columns.add(match.valueIndex())));
        schema.getSchema().foreignKeys().stream()
                .filter(key -> key.childTable() == table.getIndex())
                .forEach(key -> columns.addAll(key.listInputColumns(table.getTable())));
        String outputs = SqlText.joinRange(
                table.getTable().columns().size(),
                ", ",
                column -> columns.contains(column) ? table.getSqlColumn(column) : "NULL");
        List<Change> batch = new ArrayList<>();
        long[] batchBytes = new long[1];
        dialect.getSession().scanRows("SELECT " + outputs + UnkeyedRows.formatKeyedRows(table.getLocal()), result -> {
            byte[] image = table.getRowDecoder().mapRow(result);
            batch.add(new Change(table.getIndex(), RowWriter.extractKey(table.getTable(), image), image));
            batchBytes[0] += image.length;
            if (batchBytes[0] >= MAX_BATCH_BYTES) {
                consumer.accept(batch);
                batch.clear();
                batchBytes[0] = 0;
            }
        });
        consumer.accept(batch);
    }

    /** Evicts all {@code candidates} and returns true, or evicts none and adds the blocked ones to {@code keptRows}. */
    private boolean tryEviction(PendingChanges candidates, PendingChanges keptRows) throws SQLException {
        try (PendingChanges deletes = new PendingChanges(schema.getSchema())) {
            forEachBlocked(candidates, rows -> {
                for (Change row : rows) {
                    deletes.putChange(copyChange(row, null), Phase.QUEUED);
                }
            });
            boolean[] blocked = new boolean[1];
            SQLException error = writer.tryAction(() -> {
                new GroupResolver(dialect, schema, deletes, writer, Phase.BLOCKED).resolveGroup(_ -> true);
                forEachBlocked(deletes, rows -> {
                    blocked[0] = true;
                    for (Change row : rows) {
                        keptRows.putChange(copyChange(row, null), Phase.BLOCKED);
                    }
                });
                if (blocked[0]) {
                    throw new RejectedWriteException("an orphan or one of its descendants cannot be deleted");
                }
            });
            if (error == null) {
                forEachBlocked(candidates, this::holdEvictedRows);
            } else if (!blocked[0]) {
                throw error;
            }
            return error == null;
        }
    }

    private void holdEvictedRows(List<Change> rows) throws SQLException {
        for (Change row : rows) {
            Change existing = pending.findChange(row.table, row.key);
            if (existing == null) {
                pending.putChange(copyChange(row, row.image), Phase.BLOCKED);
            } else {
                pending.putChange(existing, Phase.QUEUED);
            }
        }
    }

    /** An orphan with no pending change is held with the version that it has, so that it is reported too. */
    private void recordOrphans(List<Change> keptRows) throws SQLException {
        OrphanTable orphanTable = new OrphanTable(dialect);
        orphanTable.forEachOrphan(schema, pending, writer, keptRows, orphan -> {
            orphanTable.addOrphan(orphan);
            if (pending.findChange(orphan.table, orphan.key) == null) {
                pending.putChange(orphan, Phase.BLOCKED);
            }
        });
    }

    private static void forEachBlocked(PendingChanges changes, SqlConsumer<List<Change>> consumer) throws SQLException {
        for (int table : changes.listTables()) {
            changes.forEachInPhase(table, Phase.BLOCKED, consumer);
        }
    }

    /** Returns a change with the row and the cause of {@code source}, and with no id. */
    private static Change copyChange(Change source, byte @Nullable [] image) {
        Change copy = new Change(source.table, source.key, image);
        copy.pendingCause = source.pendingCause;
        return copy;
    }
}
