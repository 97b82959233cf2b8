package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.merge.TableLayout.ComputedIndex;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.PlainColumns;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has SQLite evaluate a table's expressions for the rows that a merge has changed: those of its computed indexes, stored generated
 * columns and constraints. The old and the new rows each become a table of the same name and columns in a {@link ScratchDatabase}.
 * The index's own CREATE INDEX statement then yields the entries to remove and to add. Not thread-safe.
 */
final class RowEvaluator {
    private static final String REFUSED_TABLE = SqlText.OWN_PREFIX + "refused";

    private final TableLayout layout;
    private final SortSpace space;
    /** Conditions under which the table refuses a row. */
    private final List<String> violations;

    private final ChangeSorter oldRows;
    private final ChangeSorter newRows;
    private final Map<TreeLayout, ChangeSorter> entries = new LinkedHashMap<>();

    private RowEvaluator(TableLayout layout, List<String> violations, SortSpace space) {
        this.layout = layout;
        this.violations = violations;
        this.space = space;
        oldRows = new ChangeSorter(space, layout.tree().order());
        newRows = new ChangeSorter(space, layout.tree().order());
        for (ComputedIndex index : layout.computedIndexes()) {
            entries.put(index.tree(), new ChangeSorter(space, index.tree().order()));
        }
    }

    /** Returns null if the table has no expression to evaluate. */
    static @Nullable RowEvaluator createEvaluator(TableLayout layout, SortSpace space) {
        // The only CHECK of the office's own tables is that their one row has the id 1.
        List<String> violations = layout.getName().name().startsWith(SqlText.OWN_PREFIX)
                ? List.of()
                : new PlainColumns(layout.local()).listViolations();
        return violations.isEmpty() && layout.computedIndexes().isEmpty()
                ? null
                : new RowEvaluator(layout, violations, space);
    }

    /** {@code row} has all fields. Those of generated columns may have any value. */
    void addNewRow(long rowid, RecordReader row) throws IOException {
        addRow(newRows, rowid, row);
    }

    void addOldRow(long rowid, RecordReader row) throws IOException {
        if (!entries.isEmpty()) {
            addRow(oldRows, rowid, row);
        }
    }

    private void addRow(ChangeSorter rows, long rowid, RecordReader row) throws IOException {
        if (layout.tree().isKeyedByRowid()) {
            rows.addRow(rowid, row.getBytes(), row.getOffset(), row.getLength());
        } else {
            rows.addEntry(row.getBytes(), row.getOffset(), row.getLength(), false);
        }
    }

    /**
     * Follows the merge of the table's b-tree. It stores the generated values there, and returns the changes of each computed index.
     *
     * @param refusedKeys receives the key in that b-tree of each row that a constraint refuses
     */
    Map<TreeLayout, ChangeSorter> evaluateRows(
            DatabaseEditor editor, int rootPage, DatabaseEditor.RecordConsumer refusedKeys) throws IOException {
        for (ChangeSorter rows : List.of(oldRows, newRows)) {
            if (rows.isEmpty()) {
                continue;
            }
            try (ScratchDatabase scratch = new ScratchDatabase(space.getDirectory())) {
                try {
                    scratch.getSession().executeSql(formatDefinition());
                    scratch.writeRecords(layout.getName().name(), rows);
                    rows.discardChanges();
                    if (rows == newRows) {
                        storeGeneratedValues(scratch, editor, rootPage);
                        findRefusedRows(scratch, refusedKeys);
                    }
                    addEntries(scratch, rows == oldRows);
                } finally {
                    scratch.getFile().requireNoFailure();
                }
            } catch (SQLException e) {
                throw new MergeDeclinedException(
                        layout.getName(), "has an expression that fails for a row: " + e.getMessage());
            }
        }
        return entries;
    }

    private String formatDefinition() {
        TreeLayout tree = layout.tree();
        String prefix = "CREATE TABLE " + layout.getName().toSql() + " ("
                + new PlainColumns(layout.local()).formatColumns(layout.findRowidColumn());
        if (tree.isKeyedByRowid()) {
            return prefix + ")";
        }
        List<String> columns = layout.listTreeKeyColumns();
        return prefix + ", PRIMARY KEY ("
                + SqlText.joinRange(
                        columns.size(),
                        ", ",
                        position -> columns.get(position) + " COLLATE "
                                + tree.collations().get(position)
                                + (tree.order().isDescending(position) ? " DESC" : ""))
                + ")) WITHOUT ROWID";
    }

    /** Any update of a row computes all its stored generated columns. */
    private void storeGeneratedValues(ScratchDatabase scratch, DatabaseEditor editor, int rootPage)
            throws IOException, SQLException {
        if (layout.fields().stream().noneMatch(LocalColumn::generated)) {
            return;
        }
        String column = SqlText.quoteName(layout.listWritableColumns().getLast().name());
        scratch.getSession().executeSql("UPDATE " + layout.getName().toSql() + " SET " + column + " = " + column);
        KeyOrder order = layout.tree().order();
        scratch.scanRecords(layout.getName().name(), order, (rowid, row) -> addRow(newRows, rowid, row));
        editor.mergeChanges(rootPage, order, newRows.openCursor(), 0, null);
        newRows.discardChanges();
    }

    private void findRefusedRows(ScratchDatabase scratch, DatabaseEditor.RecordConsumer refusedKeys)
            throws IOException, SQLException {
        if (violations.isEmpty()) {
            return;
        }
        List<String> key = layout.listTreeKeyColumns();
        scratch.getSession()
                .executeSql("CREATE TABLE " + REFUSED_TABLE + " AS SELECT "
                        + SqlText.joinRange(key.size(), ", ", position -> "+" + key.get(position) + " AS f" + position)
                        + " FROM " + layout.getName().toSql() + " WHERE " + String.join(" OR ", violations));
        scratch.scanRecords(REFUSED_TABLE, KeyOrder.ROWID, refusedKeys);
    }

    /** SQLite stores the start of each such statement in this form. The merge of the index finds the duplicates. */
    private void addEntries(ScratchDatabase scratch, boolean isDelete) throws IOException, SQLException {
        for (ComputedIndex index : layout.computedIndexes()) {
            ChangeSorter sorter = requireNonNull(entries.get(index.tree()));
            scratch.getSession().executeSql(index.definition().replaceFirst("^CREATE UNIQUE ", "CREATE "));
            scratch.scanRecords(
                    index.tree().name(),
                    index.tree().order(),
                    (_, entry) -> sorter.addEntry(entry.getBytes(), entry.getOffset(), entry.getLength(), isDelete));
        }
    }
}
