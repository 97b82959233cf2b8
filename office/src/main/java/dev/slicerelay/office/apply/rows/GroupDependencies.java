package dev.slicerelay.office.apply.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.rows.PendingChanges.Phase;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes a blocked change from the active group together with everything that depends on it, so that a chain of any
 * length costs one pass and not one attempt per link.
 */
final class GroupDependencies {
    /** How a change depends on a value. */
    private enum Kind {
        /** An insert or update needs the change that writes its parent. */
        PARENT_WRITTEN,
        /** A delete needs each change that removes a reference to the row. */
        REFERENCE_REMOVED,
        /** An insert or update needs the change that frees one of its unique values. */
        VALUE_FREED
    }

    private final BoundSchema schema;
    private final PendingChanges pending;
    private final Phase indefinitePhase;
    private final BitSet unenforcedChildTables = new BitSet();
    private final BitSet blockedIds = new BitSet();
    private final BitSet unpropagatedIds = new BitSet();

    /** {@code indefinitePhase} is the next phase of a change whose cause is not definite. */
    GroupDependencies(BoundSchema schema, PendingChanges pending, Phase indefinitePhase) {
        this.schema = schema;
        this.pending = pending;
        this.indefinitePhase = indefinitePhase;
    }

    BitSet getBlockedIds() {
        return blockedIds;
    }

    /** Records what an active change, whose stored image has been read, depends on. */
    void addChange(BoundTable table, Change change) throws SQLException {
        List<byte[]> values = new ArrayList<>();
        if (change.isDelete()) {
            // Other referenced values than the key can move to another row, which only an attempt shows.
            List<ChildLink> keyLinks = table.getChildLinks().stream()
                    .filter(link -> link.successorLookup() == null)
                    .toList();
            values.addAll(encodeReferencedValues(Kind.REFERENCE_REMOVED, keyLinks, change.getStoredImage()));
        } else {
            values.addAll(encodeReferences(Kind.PARENT_WRITTEN, table, change.getImage()));
            values.addAll(encodeUniqueValues(table, change.getImage()));
        }
        for (ChildLink link : table.getChildLinks()) {
            if (link.allowsOrphans()
                    && change.storedImage != null
                    && ReferenceChecker.releasesValues(table, link, change)) {
                values.addAll(encodeReferencedValues(Kind.REFERENCE_REMOVED, List.of(link), change.getStoredImage()));
                unenforcedChildTables.set(
                        requireNonNull(link.reference()).getForeignKey().childTable());
            }
        }
        for (byte[] value : values) {
            pending.addDependency(change, value);
        }
    }

    /**
     * Retains the parents that outdated rows reference through a key that is not enforced. A current row retains none,
     * because it lacks that parent at the source too.
     */
    void retainParentsOfPendingRows(ChangeWriter writer) throws SQLException {
        for (int tableIndex : unenforcedChildTables.stream().toArray()) {
            BoundTable table = schema.getTable(tableIndex);
            for (Phase phase : EnumSet.complementOf(EnumSet.of(Phase.ACTIVE))) {
                pending.forEachInPhase(
                        tableIndex,
                        phase,
                        batch -> writer.readStoredImages(table, batch, children -> {
                            for (Change child : Change.selectMatching(children, row -> row.storedImage != null)) {
                                retainParents(table, child);
                            }
                        }));
            }
        }
        removeBlocked(List.of());
    }

    private void retainParents(BoundTable table, Change child) throws SQLException {
        blockDependents(
                encodeReferences(Kind.REFERENCE_REMOVED, table, child.getStoredImage()),
                PendingCause.forChild(pending.formatLabel(child), false));
    }

    /** Removes those of {@code changes} that have a cause from the group, and then their dependents. */
    void removeBlocked(List<Change> changes) throws SQLException {
        markBlocked(changes);
        while (!unpropagatedIds.isEmpty()) {
            int id = unpropagatedIds.length() - 1;
            unpropagatedIds.clear(id);
            blockDependents(pending.getChange(id));
        }
    }

    private void markBlocked(List<Change> changes) throws SQLException {
        for (Change change : changes) {
            if (change.pendingCause != null && !blockedIds.get(change.id)) {
                blockedIds.set(change.id);
                unpropagatedIds.set(change.id);
                pending.putChange(change, change.getPendingCause().definite() ? Phase.BLOCKED : indefinitePhase);
            }
        }
    }

    private void blockDependents(Change change) throws SQLException {
        BoundTable table = schema.getTable(change.table);
        String label = pending.formatLabel(change);
        if (!change.isDelete()) {
            blockDependents(
                    encodeReferencedValues(Kind.PARENT_WRITTEN, table.getChildLinks(), change.getImage()),
                    PendingCause.forPendingParent(
                            label, change.getPendingCause().definite()));
        }
        if (change.storedImage != null) {
            retainParents(table, change);
            blockDependents(encodeUniqueValues(table, change.getStoredImage()), PendingCause.forUniqueValue(label));
        }
    }

    private void blockDependents(List<byte[]> values, PendingCause pendingCause) throws SQLException {
        for (byte[] value : values) {
            pending.forEachDependent(value, dependents -> {
                dependents.forEach(dependent -> dependent.pendingCause = pendingCause);
                markBlocked(dependents);
            });
        }
    }

    private static List<byte[]> encodeReferences(Kind kind, BoundTable table, byte[] image) {
        List<byte[]> values = new ArrayList<>();
        for (ParentLink link : table.getParentLinks()) {
            addValue(
                    values,
                    kind,
                    link.reference() == null ? null : link.reference().encodeChild(image));
        }
        return values;
    }

    private static List<byte[]> encodeReferencedValues(Kind kind, List<ChildLink> links, byte[] image) {
        List<byte[]> values = new ArrayList<>();
        for (ChildLink link : links) {
            addValue(
                    values,
                    kind,
                    link.reference() == null ? null : link.reference().encodeParent(image));
        }
        return values;
    }

    private static List<byte[]> encodeUniqueValues(BoundTable table, byte[] image) {
        List<byte[]> values = new ArrayList<>();
        List<List<Integer>> uniqueKeys = table.getTable().uniqueKeys();
        Row row = table.parseImage(image);
        for (int index = 0; index < uniqueKeys.size(); index++) {
            List<Integer> columns = uniqueKeys.get(index);
            if (columns.stream().noneMatch(row::isNull)) {
                RowWriter value = new RowWriter(columns.size() + 2);
                value.addLong(table.getIndex());
                value.addLong(index);
                columns.forEach(column -> value.addValue(row, column));
                addValue(values, Kind.VALUE_FREED, value.finishRow());
            }
        }
        return values;
    }

    private static void addValue(List<byte[]> values, Kind kind, byte @Nullable [] value) {
        if (value != null) {
            values.add(ByteBuffer.allocate(value.length + 1)
                    .put((byte) kind.ordinal())
                    .put(value)
                    .array());
        }
    }
}
