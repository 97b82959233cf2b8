package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns stored rows that violate a new foreign key into held inserts, as a fresh load would. The source can have such
 * rows under a NOT VALID key, and no delivery names them, because they have not changed.
 */
public final class OrphanEvictor {
    private static final int MAX_BATCH_BYTES = 128 * 1024;

    private final Dialect dialect;
    private final BoundSchema schema;
    private final PendingChanges pending;
    private final ChangeWriter writer;
    private final ReferenceChecker checker;
    private final Set<ForeignKey> uncheckedKeys = new LinkedHashSet<>();
    private final List<Change> batch = new ArrayList<>();
    private long batchBytes;

    public OrphanEvictor(Dialect dialect, BoundSchema schema, PendingChanges pending, ChangeWriter writer) {
        this.dialect = dialect;
        this.schema = schema;
        this.pending = pending;
        this.writer = writer;
        checker = new ReferenceChecker(dialect.getRowStatements(), schema, pending);
    }

    /** Evicts the orphans under {@code keys}, and then the rows that this orphans in turn. */
    public void evictOrphans(List<ForeignKey> keys) throws SQLException {
        uncheckedKeys.addAll(keys);
        while (!uncheckedKeys.isEmpty()) {
            BoundTable table = schema.getTable(uncheckedKeys.stream()
                    .mapToInt(ForeignKey::childTable)
                    .min()
                    .orElseThrow());
            List<ParentLink> links = new ArrayList<>(table.getParentLinks());
            links.removeIf(link -> link.reference() == null
                    || !uncheckedKeys.contains(link.reference().getForeignKey()));
            uncheckedKeys.removeIf(key -> key.childTable() == table.getIndex());
            dialect.deferForeignKeys();
            dialect.getSession().scanRows(formatScan(table, links), result -> {
                byte[] image = table.getRowDecoder().mapRow(result);
                batch.add(new Change(
                        table.getIndex(), RowWriter.encodeKey(table.getTable(), table.parseImage(image)), image));
                batchBytes += image.length;
                if (batchBytes >= MAX_BATCH_BYTES) {
                    checkBatch(table, links);
                }
            });
            checkBatch(table, links);
        }
    }

    /** Selects the key and the referencing columns, and NULL for the others, which may be large. */
    private static String formatScan(BoundTable table, List<ParentLink> links) {
        Set<Integer> columns = new HashSet<>(table.getTable().keyColumns());
        links.forEach(link -> link.lookup().matches().forEach(match -> columns.add(match.valueIndex())));
        return "SELECT "
                + SqlText.joinRange(
                        table.getTable().columns().size(),
                        ", ",
                        column -> columns.contains(column) ? table.getSqlColumn(column) : "NULL")
                + " FROM " + table.getSqlName();
    }

    private void checkBatch(BoundTable table, List<ParentLink> links) throws SQLException {
        checker.checkParentsExist(table, links, batch);
        for (Change orphan : Change.selectMatching(batch, change -> change.pendingCause != null)) {
            Change delete = new Change(orphan.table, orphan.key, null);
            writer.readStoredImages(table, List.of(delete), _ -> evictRow(table, delete, orphan.getPendingCause()));
        }
        batch.clear();
        batchBytes = 0;
    }

    private void evictRow(BoundTable table, Change delete, PendingCause pendingCause) throws SQLException {
        if (delete.storedImage == null) {
            return;
        }
        Change orphan = new Change(delete.table, delete.key, delete.storedImage);
        orphan.pendingCause = pendingCause;
        checker.checkChildren(table, List.of(delete), ReferenceChecker.Timing.BEFORE_GROUP_WRITE);
        writer.writeChanges(table, List.of(delete));
        if (delete.pendingCause != null) {
            throw new OfficeDatabaseException("row " + pending.formatLabel(orphan) + " "
                    + orphan.getPendingCause().reason() + ", and cannot be removed from the office database: "
                    + delete.pendingCause.reason());
        }
        Change existing = pending.findChange(orphan.table, orphan.key);
        if (existing == null) {
            pending.putChange(orphan, PendingChanges.Phase.BLOCKED);
        } else if (existing.isDelete()) {
            pending.removeChanges(List.of(existing));
        }
        schema.getSchema().foreignKeys().stream()
                .filter(key -> key.parentTable() == orphan.table)
                .forEach(uncheckedKeys::add);
    }
}
