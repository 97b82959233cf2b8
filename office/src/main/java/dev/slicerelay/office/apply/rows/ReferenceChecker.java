package dev.slicerelay.office.apply.rows;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.catalog.BoundTable.Referrer;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.rows.CaseFoldedSearch.KeyEnd;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sets the cause of changes that would leave a row without its parent. It considers only those that need a write. */
final class ReferenceChecker {
    private final RowStatements statements;
    private final ChangeWriter writer;
    private final CaseFoldedSearch caseFoldedSearch;
    private final BoundSchema schema;
    private final PendingChanges pending;

    /** When children are checked, which decides the foreign keys that matter. */
    enum Timing {
        /** Before a write that must leave no orphan by itself. */
        BEFORE_SINGLE_WRITE,
        /** Before a write in a group, which may leave orphans until the group is complete. */
        BEFORE_GROUP_WRITE,
        /** After a group, when another row may have taken over the referenced values. */
        AFTER_GROUP
    }

    ReferenceChecker(RowStatements statements, ChangeWriter writer, BoundSchema schema, PendingChanges pending) {
        this.statements = statements;
        this.writer = writer;
        caseFoldedSearch = writer.getCaseFoldedSearch();
        this.schema = schema;
        this.pending = pending;
    }

    /** Holds each insert or update whose parent has a pending insert or update outside the active group. */
    void checkPendingParents(BoundTable table, List<Change> changes) throws SQLException {
        int cycle = schema.getCycle(table.getIndex());
        for (ParentLink link : table.getParentLinks()) {
            Reference reference = link.reference();
            if (reference == null
                    || !pending.mayHaveUpserts(reference.getForeignKey().parentTable())) {
                continue;
            }
            for (List<Change> siblings : groupByParent(table, link, changes, Change::needsWrite)) {
                Change parent = pending.findInactiveProvider(
                        requireNonNull(reference.encodeChild(siblings.getFirst().getImage())));
                if (parent != null) {
                    // In a cycle, the parent may in turn be waiting for this change.
                    boolean definite = parent.getPendingCause().definite()
                            && (cycle < 0 || cycle != schema.getCycle(parent.table));
                    PendingCause pendingCause = PendingCause.forPendingParent(pending.formatLabel(parent), definite);
                    siblings.forEach(change -> change.pendingCause = pendingCause);
                }
            }
        }
    }

    /**
     * Blocks each insert or update whose parent is not in the office database. A pending change is checked even if it equals the
     * stored row, which may predate the foreign key.
     */
    void checkParentsExist(BoundTable table, List<ParentLink> links, List<Change> changes) throws SQLException {
        for (ParentLink link : links) {
            if (link.allowsOrphans()) {
                continue;
            }
            List<List<Change>> groups = groupByParent(
                    table,
                    link,
                    changes,
                    change -> change.needsWrite()
                            || (change.id != 0 && change.pendingCause == null && link.reference() != null));
            // A lookup fails if the parent's type cannot hold the value.
            writer.isolateRefusals(
                    groups,
                    part -> findParents(table, link, part),
                    (group, error) -> group.forEach(change -> writer.markRefused(change, error)));
        }
    }

    /** The changes of each of {@code groups} have the same parent. */
    private void findParents(BoundTable table, ParentLink link, List<List<Change>> groups) throws SQLException {
        RowBatch rows = table.createBatch(groups, group -> group.getFirst().getImage());
        Reference reference = link.reference();
        if (reference != null && reference.needsCaseFoldedSearch()) {
            checkCaseFoldedParents(reference, link.lookup(), groups, rows);
            return;
        }
        BitSet found = findExisting(link.lookup(), rows);
        for (int index = found.nextClearBit(0); index < groups.size(); index = found.nextClearBit(index + 1)) {
            Row row = rows.getRow(index);
            String parent = Labels.formatLabel(
                    link.parentName(),
                    link.lookup().matches().stream()
                            .map(match -> ValueCodec.formatValue(match.valueColumn(), row, match.valueIndex()))
                            .toList());
            PendingCause pendingCause = link.reference() == null
                    ? PendingCause.forMissingLocalParent(parent)
                    : PendingCause.forMissingParent(parent);
            groups.get(index).forEach(change -> change.pendingCause = pendingCause);
        }
    }

    /** {@code rows} has the first change of each of {@code groups}. */
    private void checkCaseFoldedParents(Reference reference, Lookup lookup, List<List<Change>> groups, RowBatch rows)
            throws SQLException {
        List<ByteBuffer> values = groups.stream()
                .map(group -> ByteBuffer.wrap(
                        requireNonNull(reference.encodeChild(group.getFirst().getImage()))))
                .toList();
        Map<ByteBuffer, byte[]> parentKeys =
                caseFoldedSearch.findRowKeys(KeyEnd.forParent(schema, reference), values, lookup, rows);
        for (int index = 0; index < groups.size(); index++) {
            if (!parentKeys.containsKey(values.get(index))) {
                PendingCause pendingCause = PendingCause.forMissingParent(
                        reference.formatLabel(values.get(index).array()));
                groups.get(index).forEach(change -> change.pendingCause = pendingCause);
            }
        }
    }

    /** Retains each row whose delete or update removes values that a row in the office database references. */
    void checkChildren(BoundTable table, List<Change> changes, Timing timing) throws SQLException {
        // The keys of local tables come last in the list. They are checked first, because their result is definite.
        for (ChildLink link : table.getChildLinks().reversed()) {
            // Such a child only sends the change to a group, in which GroupDependencies decides.
            if (link.allowsOrphans() && timing != Timing.BEFORE_SINGLE_WRITE) {
                continue;
            }
            List<Change> releasing = Change.selectMatching(
                    changes,
                    change -> change.storedImage != null
                            && change.needsWrite()
                            && (timing == Timing.BEFORE_SINGLE_WRITE
                                    || isDeferred(link, change) == (timing == Timing.AFTER_GROUP))
                            && releasesValues(table, link, change));
            if (releasing.isEmpty()) {
                continue;
            }
            Reference reference = link.reference();
            // In a cycle, each batch of writes would be followed by another scan for children, whereas a group needs
            // one.
            if (reference != null
                    && reference.foldsCase()
                    && timing == Timing.BEFORE_SINGLE_WRITE
                    && ((link.allowsOrphans()
                                    && pending.mayHaveChanges(
                                            reference.getForeignKey().childTable()))
                            || schema.getCycle(table.getIndex()) >= 0)) {
                releasing.forEach(change -> change.pendingCause = PendingCause.forChild(
                        schema.getTable(reference.getForeignKey().childTable())
                                .getTable()
                                .getDisplayName(),
                        false));
                continue;
            }
            if (reference != null
                    && timing == Timing.BEFORE_GROUP_WRITE
                    && reference.getForeignKey().childTable() == table.getIndex()) {
                checkChildrenInBatch(reference, releasing, changes);
            }
            writer.isolateRefusals(releasing, part -> findChildren(table, link, part, timing), (change, error) -> {
                // No child has a value that its type cannot hold.
                if (!ChangeWriter.isDataException(error)) {
                    writer.markRefused(change, error);
                }
            });
        }
    }

    /** Retains each of the {@code releasing} updates whose action could reach a row that {@code batch} writes. */
    private void checkChildrenInBatch(Reference reference, List<Change> releasing, List<Change> batch) {
        Map<ByteBuffer, Change> childrenByValue = new LinkedHashMap<>();
        for (Change change : batch) {
            byte[] value = change.isDelete() ? null : reference.encodeChild(change.getImage());
            if (value != null) {
                childrenByValue.put(ByteBuffer.wrap(value), change);
            }
        }
        for (Change change : releasing) {
            byte[] value = change.isDelete() ? null : reference.encodeParent(change.getStoredImage());
            Change child = value == null ? null : childrenByValue.get(ByteBuffer.wrap(value));
            if (child != null) {
                change.pendingCause = PendingCause.forChild(pending.formatLabel(child), false);
            }
        }
    }

    private void findChildren(BoundTable table, ChildLink link, List<Change> releasing, Timing timing)
            throws SQLException {
        Reference reference = link.reference();
        Lookup successorLookup = link.successorLookup();
        RowBatch rows = table.createBatch(releasing, Change::getStoredImage);
        if (reference != null && reference.needsCaseFoldedSearch()) {
            checkCaseFoldedChildren(reference, link.lookup(), releasing, rows, timing);
            return;
        }
        BitSet succeeded = timing == Timing.AFTER_GROUP && successorLookup != null
                ? findExisting(successorLookup, rows)
                : new BitSet();
        statements.findMatches(link.lookup(), rows, (index, result) -> {
            Change change = releasing.get(index);
            if (!succeeded.get(index)) {
                change.pendingCause = PendingCause.forChild(
                        link.labelMapper().mapRow(result),
                        link.referrer() == Referrer.LOCAL_TABLE && !isDeferred(link, change));
            }
        });
    }

    /** {@code rows} has the stored images of {@code changes}. */
    private void checkCaseFoldedChildren(
            Reference reference, Lookup lookup, List<Change> changes, RowBatch rows, Timing timing)
            throws SQLException {
        List<ByteBuffer> values = changes.stream()
                .map(change -> ByteBuffer.wrap(requireNonNull(reference.encodeParent(change.getStoredImage()))))
                .toList();
        KeyEnd childEnd = KeyEnd.forChild(schema, reference);
        Map<ByteBuffer, byte[]> childKeys = caseFoldedSearch.findRowKeys(childEnd, values, lookup, rows);
        if (timing == Timing.AFTER_GROUP) {
            // Even a primary key can have a successor, which spells it in another case.
            childKeys
                    .keySet()
                    .removeAll(caseFoldedSearch
                            .findRowKeys(
                                    KeyEnd.forParent(schema, reference), List.copyOf(childKeys.keySet()), null, rows)
                            .keySet());
        }
        for (int index = 0; index < changes.size(); index++) {
            byte[] childKey = childKeys.get(values.get(index));
            if (childKey != null) {
                changes.get(index).pendingCause = PendingCause.forChild(
                        Labels.formatLabel(childEnd.table().getTable(), childKey), false);
            }
        }
    }

    static boolean isDeferred(ChildLink link, Change change) {
        return change.isDelete() ? link.defersDelete() : link.defersUpdate();
    }

    static boolean releasesValues(BoundTable table, ChildLink link, Change change) {
        if (!change.isDelete() && link.successorLookup() == null) {
            return false;
        }
        ByteBuffer before = extractValues(link.lookup(), table.parseImage(change.getStoredImage()));
        return before != null
                && (change.isDelete()
                        || !before.equals(extractValues(link.lookup(), table.parseImage(change.getImage()))));
    }

    private static List<List<Change>> groupByParent(
            BoundTable table, ParentLink link, List<Change> changes, Predicate<Change> filter) {
        RowReader reader = new RowReader(table.getTable().columns());
        Map<ByteBuffer, List<Change>> groups = new LinkedHashMap<>();
        for (Change change : changes) {
            ByteBuffer values = filter.test(change) && !change.isDelete()
                    ? extractValues(link.lookup(), reader.wrap(change.getImage()))
                    : null;
            if (values != null
                    && (!link.allowsOrphans()
                            || requireNonNull(link.reference()).encodeChild(reader) != null)) {
                groups.computeIfAbsent(values, key -> new ArrayList<>(1)).add(change);
            }
        }
        return new ArrayList<>(groups.values());
    }

    /** Returns the values of {@code row} that {@code lookup} searches for, or null if one is NULL. */
    private static @Nullable ByteBuffer extractValues(Lookup lookup, Row row) {
        RowWriter values = new RowWriter(lookup.matches().size());
        for (Lookup.Match match : lookup.matches()) {
            if (row.isNull(match.valueIndex())) {
                return null;
            }
            values.addValue(row, match.valueIndex());
        }
        return ByteBuffer.wrap(values.finishRow());
    }

    private BitSet findExisting(Lookup lookup, RowBatch rows) throws SQLException {
        BitSet found = new BitSet();
        if (rows.size() > 0) {
            statements.findMatches(lookup, rows, (index, result) -> found.set(index));
        }
        return found;
    }
}
