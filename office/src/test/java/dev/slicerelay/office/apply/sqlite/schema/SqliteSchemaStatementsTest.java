package dev.slicerelay.office.apply.sqlite.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements.NewForeignKeys;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteSchemaStatementsTest {
    @Test
    void maintainsALocalIndexThatHasTheSchemaVersionOfARolledBackEdit(@TempDir Path directory) throws SQLException {
        Path file = directory.resolve("office.db");
        try (SqliteBackend backend = new SqliteBackend(file, true);
                Dialect writer = backend.openWriter();
                SqlSession application = SqliteSessions.openSession(
                        file.toString(), "CREATE TABLE item (id INTEGER PRIMARY KEY, parent_id)")) {
            writer.getTransactions().beginTransaction();
            writer.getSchemaStatements()
                    .addForeignKeys(List.of(new NewForeignKeys(
                            new TableName("", "item"), List.of("FOREIGN KEY (parent_id) REFERENCES item"), false)));
            writer.getTransactions().rollbackTransaction();
            application.executeSql("CREATE INDEX local_parent ON item (parent_id)");

            writer.getTransactions().beginTransaction();
            writer.getSession().executeSql("INSERT INTO item VALUES (1, 1)");
            writer.getTransactions().commitTransaction();

            assertThat(application.queryList("PRAGMA integrity_check", result -> result.getString(1)))
                    .containsExactly("ok");
        }
    }
}
