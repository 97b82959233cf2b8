package dev.slicerelay.office.apply.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.dialect.Transactions.Workload;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.sql.SqlSession;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.sqlite.ProgressHandler;

class SqliteTriggerGuardTest {
    private static final int ROW_COUNT = 10_000;

    /** Only customer is replicated. Foreign keys are off, as in a migration, so the local parent supplier is guarded too. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            customer | (email)
            customer | (lower(email))
            customer | (region, lower(email))
            customer | (region) WHERE email = 'e1'
            customer | (trim(email) COLLATE NOCASE DESC) WHERE region = 1 OR region = 2
            customer | (email COLLATE NOCASE) WHERE customer.region NOTNULL
            customer | (CAST(substr(email, 2) AS INTEGER))
            customer | '(email COLLATE NOCASE || region)'
            customer | ((1)) WHERE email = 'e1'
            supplier | (email)
            """)
    void guardAgainstReplaceScansNoTable(String table, String indexDefinition, @TempDir Path directory)
            throws SQLException {
        try (SqliteBackend backend = new SqliteBackend(directory.resolve("office.db"), true);
                Dialect writer = backend.openWriter()) {
            SqlSession session = writer.getSession();
            writer.getTransactions().beginTransaction(ForeignKeys.SUSPENDED, Workload.OTHER);
            for (String sql : List.of(
                    "CREATE TABLE customer (id INTEGER PRIMARY KEY, email TEXT, region INTEGER)",
                    "CREATE TABLE supplier (id INTEGER PRIMARY KEY, email TEXT, region INTEGER)",
                    "CREATE TABLE note (supplier_id INTEGER REFERENCES supplier (id))",
                    "WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT " + ROW_COUNT
                            + ") INSERT INTO " + table + " SELECT id, 'e' || id, 1 FROM ids",
                    "CREATE UNIQUE INDEX local_index ON " + table + " " + indexDefinition,
                    "CREATE TRIGGER copy_customer AFTER UPDATE OF email ON customer BEGIN"
                            + " INSERT OR REPLACE INTO supplier SELECT * FROM customer WHERE id = new.id; END")) {
                session.executeSql(sql);
            }
            BoundSchema schema = new BoundSchema(
                    TestSchemas.parseSchema("customer: id bigint; email text; region bigint"),
                    writer.getRowStatements().getCodec(),
                    writer::getTableName,
                    writer.readCatalog(),
                    _ -> false);
            writer.getRowStatements().guardActions(schema);
            writer.getRowStatements().guardReplicatedValues(schema.getTables());
            AtomicInteger stepCount = new AtomicInteger();
            ProgressHandler.setHandler(session.getConnection(), 1, new ProgressHandler() {
                @Override
                protected int progress() {
                    stepCount.incrementAndGet();
                    return 0;
                }
            });

            session.executeSql("INSERT INTO " + table + " VALUES (0, 'e0', 1)");
            session.executeSql("UPDATE " + table + " SET region = 1 WHERE id = 2");

            ProgressHandler.clearHandler(session.getConnection());
            writer.getTransactions().rollbackTransaction();
            assertThat(stepCount.get()).isPositive().isLessThan(ROW_COUNT);
        }
    }
}
