package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** A database file with a rollback journal, which is open only during each call. */
record TestDatabase(Path file, int pageSize) {
    interface Edit {
        void applyEdit(DatabaseEditor editor) throws IOException;
    }

    Connection openConnection() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:sqlite:" + file + "?synchronous=OFF&journal_mode=MEMORY&page_size=" + pageSize);
    }

    void executeSql(String script) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(script);
        }
    }

    /** Inserts the {@code values} expressions for each {@code n} from 1 to {@code rowCount}. */
    void insertSeries(String table, int rowCount, String values) throws SQLException {
        executeSql("WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < " + rowCount
                + ") INSERT INTO " + table + " SELECT " + values + " FROM series");
    }

    /** Returns values of the types that {@link TestRecords} uses. */
    List<List<Object>> queryRows(String sql) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            int columnCount = result.getMetaData().getColumnCount();
            List<List<Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= columnCount; column++) {
                    row.add(TestRecords.convertFromJdbc(result.getObject(column)));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    long queryLong(String sql) throws SQLException {
        return (Long) queryRows(sql).getFirst().getFirst();
    }

    void assertIntegrity() throws SQLException {
        assertThat(queryRows("PRAGMA integrity_check")).containsExactly(List.of("ok"));
    }

    /** Commits {@code edit}, and returns the closed transaction. */
    FileTransaction commitEdit(Edit edit) throws IOException {
        try (FileTransaction transaction = new FileTransaction(file, pageSize)) {
            InPlaceEditor editor = new InPlaceEditor(transaction);
            edit.applyEdit(editor);
            editor.commitChanges();
            return transaction;
        }
    }

    int findRootPage(String name) throws SQLException {
        return (int) queryLong("SELECT rootpage FROM sqlite_schema WHERE name = '" + name + "'");
    }
}
