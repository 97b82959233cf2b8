package dev.slicerelay.system;

/** A schema whose few, wide rows make a transfer of many chunks: office 1 has 3 MB, office 2 has 50 kB. */
public final class DocumentSchema {
    static final int CUSTOMER_COUNT = 60;
    public static final int DOCUMENT_COUNT = CUSTOMER_COUNT * 50;

    /** The incompressible bytes in the slice of office 1. */
    public static final long SLICE_BYTES = DOCUMENT_COUNT * 1024L;

    /** Changes one row of each office. */
    public static final String UPDATE_BOTH_OFFICES = "UPDATE customer SET version = version + 1 WHERE id IN (0, 60)";

    public static final String SOURCE_OUTAGE_WARNINGS = "(?i)source|credentials|Cannot publish the relay's state";

    private static final String RULES = """
            offices: branch
            rules:
              - {table: customer, office_column: branch_id}
              - {table: document, child_of: customer}
            """;

    private DocumentSchema() {}

    /** Creates and fills the tables, runs {@code init}, and allows the warnings of a lost connection. */
    public static void installSchema(ClusterFixture fixture) {
        installSchema(fixture, RULES);
    }

    public static void installSchema(ClusterFixture fixture, String rules) {
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY, version int NOT NULL DEFAULT 1);
                CREATE TABLE customer (id int PRIMARY KEY, version int NOT NULL, branch_id int REFERENCES branch);
                CREATE TABLE document (id int PRIMARY KEY, version int NOT NULL,
                    customer_id int NOT NULL REFERENCES customer ON DELETE CASCADE, body bytea);
                CREATE INDEX ON document (customer_id);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer SELECT id, 1, 1 + id / 60 FROM generate_series(0, 60) id;
                INSERT INTO document
                SELECT id, 1, id / 50, (SELECT string_agg(sha256(int4send(id * 32 + n)), '') FROM generate_series(0, 31) n)
                FROM generate_series(0, 3049) id
                """);
        fixture.installRules(rules);
        fixture.getCluster().createAllTokens();
        fixture.allowWarning("Lost the connection to relay|rejected the session \\(UNAVAILABLE");
    }
}
