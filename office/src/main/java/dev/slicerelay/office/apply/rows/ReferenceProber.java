package dev.slicerelay.office.apply.rows;

import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a write without foreign key checks has left no orphan, at a cost that follows the write and not its tables.
 *
 * <p>It looks up each distinct referenced value once for the whole transaction, and none that the transaction has inserted. A set holds the
 * 64-bit hashes of those values. They stay present, because other sessions are locked out of the referenced tables, and a later write of
 * this one that removes a value is checked for children itself. See journal/postgres-office.md. Not thread-safe.
 */
final class ReferenceProber {
    private static final int MAX_SLOT_COUNT = 1 << 20;

    private final RowStatements statements;

    /** With open addressing, and 0 in the free slots. */
    private final long[] presentHashes;

    private int presentCount;

    /** The transaction writes about {@code rowCount} rows. */
    ReferenceProber(RowStatements statements, long rowCount) {
        this.statements = statements;
        presentHashes = new long[Integer.highestOneBit(Math.clamp(4 * rowCount, 1024, MAX_SLOT_COUNT))];
    }

    /**
     * Follows a write of some or all of {@code rows}, and returns false if only a scan can tell whether it has left an orphan.
     *
     * @param changedColumns those of an update, or null for all
     * @param isComplete whether every row was written
     */
    boolean proveWrite(
            BoundTable table, Operation operation, @Nullable BitSet changedColumns, RowBatch rows, boolean isComplete)
            throws SQLException {
        if (operation == Operation.DELETE) {
            clearValues();
            return proveNoChildren(table, rows);
        }
        // The previous values of an update are unknown.
        if (operation == Operation.UPDATE
                && table.getChildLinks().stream()
                        .anyMatch(link -> link.successorLookup() != null && readsAny(link.lookup(), changedColumns))) {
            clearValues();
            return false;
        }
        if (operation == Operation.INSERT && isComplete) {
            addParents(table, rows);
        }
        for (ParentLink link : table.getParentLinks()) {
            if (!link.allowsOrphans() && readsAny(link.lookup(), changedColumns) && !proveParents(link, rows)) {
                return false;
            }
        }
        return true;
    }

    private static boolean readsAny(Lookup lookup, @Nullable BitSet columns) {
        return columns == null || lookup.matches().stream().anyMatch(match -> columns.get(match.valueIndex()));
    }

    private void addParents(BoundTable table, RowBatch rows) {
        List<List<Integer>> addedColumns = new ArrayList<>();
        for (ChildLink link : table.getChildLinks()) {
            Reference reference = link.reference();
            if (reference != null
                    && !addedColumns.contains(reference.getForeignKey().parentColumns())) {
                addedColumns.add(reference.getForeignKey().parentColumns());
                for (int index = 0; index < rows.size(); index++) {
                    var _ = addValue(reference.hashParent(rows.getRow(index)));
                }
            }
        }
    }

    private boolean proveParents(ParentLink link, RowBatch rows) throws SQLException {
        Reference reference = link.reference();
        if (reference == null) {
            return false;
        }
        int[] indexes = new int[rows.size()];
        int count = 0;
        for (int index = 0; index < rows.size(); index++) {
            if (addValue(reference.hashChild(rows.getRow(index)))) {
                indexes[count++] = index;
            }
        }
        RowBatch unknown = new RowBatch(count, index -> rows.getRow(indexes[index]));
        Lookup.Match first = link.lookup().matches().getFirst();
        if (first.valueColumn().kind().isLong()) {
            unknown = unknown.sortApproximately(first.valueIndex());
        }
        if (statements.countMatches(link.lookup(), unknown) == count) {
            return true;
        }
        clearValues();
        return false;
    }

    private boolean proveNoChildren(BoundTable table, RowBatch keys) throws SQLException {
        for (ChildLink link : table.getChildLinks()) {
            if (link.allowsOrphans()) {
                continue;
            }
            if (link.successorLookup() != null) {
                return false;
            }
            List<Lookup.Match> matches = link.lookup().matches().stream()
                    .map(match -> new Lookup.Match(
                            match.expression(),
                            match.localColumn(),
                            table.getTable().keyColumns().indexOf(match.valueIndex()),
                            match.valueColumn(),
                            match.normalized()))
                    .toList();
            if (statements.countMatches(new Lookup("1", link.lookup().from(), matches, false), keys) > 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code hash} is neither 0 nor known. */
    private boolean addValue(long hash) {
        if (hash == 0) {
            return false;
        }
        if (presentCount > presentHashes.length / 4 * 3) {
            clearValues();
        }
        int mask = presentHashes.length - 1;
        int slot = (int) hash & mask;
        while (presentHashes[slot] != 0) {
            if (presentHashes[slot] == hash) {
                return false;
            }
            slot = (slot + 1) & mask;
        }
        presentHashes[slot] = hash;
        presentCount++;
        return true;
    }

    /** Must follow each write that may remove a referenced value, other than those of {@link #proveWrite}. */
    void clearValues() {
        if (presentCount > 0) {
            Arrays.fill(presentHashes, 0);
            presentCount = 0;
        }
    }
}
