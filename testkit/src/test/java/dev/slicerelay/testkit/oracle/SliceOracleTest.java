package dev.slicerelay.testkit.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SliceOracleTest {
    private static final String RULES = """
            offices: Branch
            rules:
              - {table: account, office_column: branch_id, where: "name NOT LIKE 'closed%'"}
              - {table: account, child_of: account}
              - {table: invoice, child_of: account, via: [buyer_id]}
            tables:
              account: {exclude_columns: [secret]}
            """;

    private final Database source = PostgresServer.getShared().createDatabase();
    private final SliceOracle oracle = new SliceOracle(source, RULES);
    private final Database office;

    SliceOracleTest(@TempDir Path directory) {
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE account (id int PRIMARY KEY, branch_id int REFERENCES branch,
                    owner_id int REFERENCES account, name text, secret text);
                CREATE TABLE invoice (id int PRIMARY KEY, buyer_id bigint REFERENCES account,
                    payer_id int REFERENCES account, total numeric(8, 2), issued_at timestamptz) PARTITION BY LIST (id);
                CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES IN (1);
                CREATE TABLE invoice_2 PARTITION OF invoice DEFAULT;
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO account VALUES (1, 1, NULL, 'root', 's'), (2, NULL, 1, 'child', 's'),
                    (3, NULL, 2, '7', 's'), (4, 2, NULL, 'payer', 's'), (5, 1, NULL, 'closed', 's');
                INSERT INTO invoice VALUES (1, 3, 4, 1.50, '2024-01-01 12:00+02'), (2, 4, 1, 2, NULL);
                """);
        office = Database.ofSqliteFile(directory.resolve("office.db"));
        office.execute("""
                CREATE TABLE branch (id, local_note);
                CREATE TABLE account (id, branch_id, owner_id, name);
                CREATE TABLE invoice (id, buyer_id, payer_id, total, issued_at);
                INSERT INTO branch VALUES (1, 'local'), (2, NULL);
                INSERT INTO account VALUES (1, 1, NULL, 'root'), (2, NULL, 1, 'child'), (3, NULL, 2, '7'), (4, 2, NULL, 'payer');
                INSERT INTO invoice VALUES (1, 3, 4, 1.5, '2024-01-01T10:00:00.000000Z');
                """);
    }

    @Test
    void acceptsExactSlice() {
        assertThat(oracle.compareOffice("1", office)).isEqualTo(new SliceOracle.SliceComparison(7, List.of()));
    }

    @Test
    void findsOneWrongValueInASliceThatIsReadInParallel() {
        source.execute("INSERT INTO invoice (id, buyer_id) SELECT n, 3 FROM generate_series(10, 200009) n");
        office.execute("""
                WITH RECURSIVE series (n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM series WHERE n < 200009)
                INSERT INTO invoice (id, buyer_id) SELECT n, iif(n = 150000, 2, 3) FROM series
                """);

        SliceOracle.SliceComparison comparison = oracle.compareOffice("1", office);

        assertThat(comparison.expectedRowCount()).isEqualTo(200_007);
        assertThat(comparison.differences())
                .containsExactly(
                        "missing invoice buyer_id=3 id=150000 issued_at=NULL payer_id=NULL total=NULL",
                        "unexpected invoice buyer_id=2 id=150000 issued_at=NULL payer_id=NULL total=NULL");
    }

    @Test
    void reportsMissingRowExtraRowAndWrongStorageClass() {
        office.execute("UPDATE branch SET id = 3 WHERE id = 2; UPDATE account SET name = 7 WHERE id = 3");

        assertThat(oracle.compareOffice("1", office).differences())
                .containsExactlyInAnyOrder(
                        "missing branch id=2",
                        "unexpected branch id=3",
                        "missing account branch_id=NULL id=3 name='7' owner_id=2",
                        "unexpected account branch_id=NULL id=3 name=7 owner_id=2");
    }

    @Test
    void ignoresOnlyDifferencesThatPostgresIgnores() {
        source.execute(
                "ALTER TABLE invoice ADD padded char(4) DEFAULT 'a', ADD trimmed char(4) DEFAULT 'b', ADD note text DEFAULT 'c ', ADD tiny real DEFAULT 1e-45");
        office.execute("""
                ALTER TABLE invoice ADD padded COLLATE RTRIM DEFAULT 'a   ';
                ALTER TABLE invoice ADD trimmed DEFAULT 'b';
                ALTER TABLE invoice ADD note DEFAULT 'c ';
                ALTER TABLE invoice ADD tiny DEFAULT 1.4e-45""");
        assertThat(oracle.compareOffice("1", office).differences()).isEmpty();

        office.execute("UPDATE invoice SET note = 'c'");
        assertThat(oracle.compareOffice("1", office).differences()).hasSize(2);
    }

    @Test
    void reportsTinyDoubleRoundedToReal() {
        source.execute("ALTER TABLE invoice ADD tiny double precision DEFAULT 1.2345e-45");
        office.execute("ALTER TABLE invoice ADD tiny DEFAULT 1.4e-45");

        assertThat(oracle.compareOffice("1", office).differences()).hasSize(2);
    }

    @Test
    void expectsEmptySliceForUnknownOffice() {
        assertThat(oracle.compareOffice("9", office).expectedRowCount()).isZero();
    }

    @Test
    void sourceStateEqualsStateOfExactOffice() throws SQLException {
        office.execute("ALTER TABLE branch DROP COLUMN local_note");
        try (Connection connection = SliceOracle.openSnapshot(source);
                OfficeStateReader reader = new OfficeStateReader(office)) {
            assertThat(new SourceState(connection).computeSlice(new ResolvedRules(connection, RULES), "1"))
                    .hasSize(7)
                    .containsExactlyInAnyOrderElementsOf(reader.readRows());
        }
    }
}
