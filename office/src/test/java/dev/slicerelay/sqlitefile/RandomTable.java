package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * The table {@code item (c0, c1, c2, c3)} with a random primary key, which is a prefix of its columns, and random
 * indexes on {@code (c2)} and {@code (c3, c2)}. It applies changes both by SQL and by a merge.
 */
final class RandomTable {
    /** An insert or replacement of a row, or the delete of its key. */
    record Change(List<Object> row, boolean isDelete) {}

    /** A b-tree, the columns of its key, and their SQL collation clauses. */
    record Tree(String name, List<Integer> columns, List<Collation> collations, List<Boolean> descending) {
        KeyOrder createOrder() {
            boolean[] isDescending = new boolean[columns.size()];
            for (int field = 0; field < isDescending.length; field++) {
                isDescending[field] = descending.get(field);
            }
            return KeyOrder.createIndexOrder(collations.toArray(Collation[]::new), isDescending);
        }

        String formatField(int field) {
            return "c" + columns.get(field) + " COLLATE " + collations.get(field);
        }

        String formatColumns(int fieldCount) {
            List<String> terms = new ArrayList<>();
            for (int field = 0; field < fieldCount; field++) {
                terms.add(formatField(field) + (descending.get(field) ? " DESC" : ""));
            }
            return "(" + String.join(", ", terms) + ")";
        }

        List<Object> extractKey(List<Object> row) {
            return columns.stream().map(row::get).toList();
        }
    }

    final List<Tree> indexes;

    private final Random random;
    private final boolean hasRowid;
    private final boolean prefersIntegers;
    private final int maxValueLength;
    private final Tree primaryKey;

    RandomTable(Random random, int pageSize) {
        this.random = random;
        hasRowid = random.nextInt(5) < 2;
        prefersIntegers = random.nextBoolean();
        maxValueLength =
                List.of(20, pageSize / 3, 3 * Math.min(pageSize, 30_000)).get(random.nextInt(3));
        Tree empty = new Tree("", List.of(), List.of(), List.of());
        primaryKey = hasRowid
                ? new Tree("item", List.of(0), List.of(Collation.BINARY), List.of(false))
                : generateTree("item", random.nextBoolean() ? List.of(0) : List.of(0, 1), empty);
        indexes = List.of(
                generateTree("narrow", List.of(2), primaryKey), generateTree("wide", List.of(3, 2), primaryKey));
    }

    private Tree generateTree(String name, List<Integer> columns, Tree suffix) {
        Tree tree = new Tree(name, new ArrayList<>(columns), new ArrayList<>(), new ArrayList<>());
        for (int field = 0; field < columns.size(); field++) {
            tree.collations.add(Collation.values()[random.nextInt(3)]);
            tree.descending.add(random.nextInt(4) == 0);
        }
        tree.columns.addAll(suffix.columns);
        tree.collations.addAll(suffix.collations);
        tree.descending.addAll(suffix.descending);
        return tree;
    }

    String formatSchema() {
        String definition = hasRowid
                ? "(c0 INTEGER PRIMARY KEY, c1, c2, c3)"
                : "(c0, c1, c2, c3, PRIMARY KEY " + primaryKey.formatColumns(primaryKey.columns.size())
                        + ") WITHOUT ROWID";
        return "CREATE TABLE item " + definition
                + "; CREATE INDEX narrow ON item " + indexes.get(0).formatColumns(1)
                + "; CREATE INDEX wide ON item " + indexes.get(1).formatColumns(2);
    }

    /** Returns the rows in the order of the primary key. */
    List<List<Object>> readRows(TestDatabase database) throws SQLException {
        String columns = primaryKey.formatColumns(primaryKey.columns.size());
        return database.queryRows("SELECT * FROM item ORDER BY " + columns.substring(1, columns.length() - 1));
    }

    List<Object> generateRow() {
        List<Object> row = new ArrayList<>();
        while (row.size() < 4) {
            boolean isInteger = (hasRowid && row.isEmpty()) || (prefersIntegers && random.nextInt(30) > 0);
            Object value = isInteger
                    ? Long.valueOf(TestRecords.generateInteger(random))
                    : TestRecords.generateValue(random, maxValueLength);
            if (row.size() >= primaryKey.columns.size() || !value.equals(TestRecords.NULL)) {
                row.add(value);
            }
        }
        return row;
    }

    /** Returns a new row with the key of {@code row}. */
    List<Object> generateReplacement(List<Object> row) {
        List<Object> replacement = generateRow();
        Collections.copy(replacement, primaryKey.extractKey(row));
        return replacement;
    }

    void applyBySql(TestDatabase database, List<Change> changes) throws SQLException {
        String condition = primaryKey.formatField(0) + " = ?"
                + (primaryKey.columns.size() == 2 ? " AND " + primaryKey.formatField(1) + " = ?" : "");
        try (Connection connection = database.openConnection();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO item VALUES (?, ?, ?, ?)");
                PreparedStatement delete = connection.prepareStatement("DELETE FROM item WHERE " + condition)) {
            connection.setAutoCommit(false);
            for (Change change : changes) {
                TestRecords.bindValues(delete, primaryKey.extractKey(change.row));
                delete.executeUpdate();
                if (!change.isDelete) {
                    TestRecords.bindValues(insert, change.row);
                    insert.executeUpdate();
                }
            }
            connection.commit();
        }
    }

    void applyByMerge(TestDatabase database, List<Change> changes, SortSpace space) throws IOException, SQLException {
        KeyOrder order = hasRowid ? KeyOrder.ROWID : primaryKey.createOrder();
        ChangeSorter rows = new ChangeSorter(space, order);
        for (Change change : changes) {
            List<Object> row = new ArrayList<>(change.row);
            if (!hasRowid) {
                TestRecords.addEntry(rows, change.isDelete ? primaryKey.extractKey(row) : row, change.isDelete);
            } else if (change.isDelete) {
                rows.addRowDelete((Long) row.getFirst());
            } else {
                TestRecords.addRow(rows, (Long) row.set(0, TestRecords.NULL), row);
            }
        }
        List<ChangeSorter> entries = new ArrayList<>();
        List<Integer> indexRoots = new ArrayList<>();
        for (Tree index : indexes) {
            entries.add(new ChangeSorter(space, index.createOrder()));
            indexRoots.add(database.findRootPage(index.name));
        }
        int tableRoot = database.findRootPage("item");
        database.commitEdit(editor -> {
            editor.mergeChanges(tableRoot, order, rows.openCursor(), 0, (change, oldRecord) -> {
                if (oldRecord != null) {
                    addEntries(entries, change, TestRecords.decodeRecord(oldRecord), true);
                }
                if (change.isDelete()) {
                    return null;
                }
                addEntries(entries, change, TestRecords.decodeChange(change), false);
                return random.nextInt(4) == 0 ? TestRecords.encodeRecord(TestRecords.decodeChange(change)) : null;
            });
            for (int index = 0; index < indexes.size(); index++) {
                ChangeCursor cursor = entries.get(index).openCursor();
                editor.mergeChanges(indexRoots.get(index), indexes.get(index).createOrder(), cursor, 0, null);
            }
        });
    }

    private void addEntries(List<ChangeSorter> entries, ChangeCursor change, List<Object> row, boolean isDelete)
            throws IOException {
        if (hasRowid) {
            row.set(0, change.getRowid());
        }
        for (int index = 0; index < indexes.size(); index++) {
            List<Object> key = indexes.get(index).extractKey(row);
            if (key.size() == 2
                    && key.get(0) instanceof Long value
                    && key.get(1) instanceof Long rowid
                    && random.nextBoolean()) {
                entries.get(index).addIntegerEntry(value, rowid, isDelete);
            } else {
                TestRecords.addEntry(entries.get(index), key, isDelete);
            }
        }
    }
}
