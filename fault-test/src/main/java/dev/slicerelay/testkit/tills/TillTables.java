package dev.slicerelay.testkit.tills;

import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The source's tables that tills write to, and head office's changes to them. */
public final class TillTables {
    public static final String TABLE_PREFIX = "fault_test_till_";

    static final int REASSIGNED_CUSTOMER_COUNT = 30;

    private static final int MAX_COMMIT_DELAY_MILLIS = 300;
    private static final double MIGRATION_PROBABILITY = 0.04;

    private TillTables() {}

    /** {@code officeType} is the SQL type of an office's id. The table {@code fault_test.office} must exist. */
    public static void createTables(Connection connection, String officeType) throws SQLException {
        Queries.execute(
                connection,
                Queries.loadResource(TillTables.class, "install.sql").replace(":office_type", officeType));
    }

    /** Returns the {@code rules} and {@code writes} for these tables, as YAML. */
    public static String readRules() {
        return Queries.loadResource(TillTables.class, "rules.yaml");
    }

    /** Commits a reassignment of a customer or, seldom, a schema change. */
    public static void commitRandomChange(Connection connection, RandomGenerator random) throws SQLException {
        if (random.nextDouble() < MIGRATION_PROBABILITY) {
            Queries.execute(
                    connection,
                    random.nextBoolean()
                            ? "ALTER TABLE fault_test_till_marker RENAME note_a TO note_c; ALTER TABLE fault_test_till_marker RENAME note_b TO note_a;"
                                    + " ALTER TABLE fault_test_till_marker RENAME note_c TO note_b"
                            : "ALTER TABLE fault_test_till_order DROP IF EXISTS priority, ADD priority integer DEFAULT 3");
        } else {
            Queries.execute(
                    connection,
                    "SET LOCAL fault_test.reassigning = on; UPDATE fault_test_till_customer SET office_id = (SELECT office_id"
                            + " FROM fault_test_till_counter ORDER BY random() LIMIT 1) WHERE id = "
                            + random.nextInt(REASSIGNED_CUSTOMER_COUNT));
            // Writes for this customer arrive while the reassignment is uncommitted.
            Polling.sleep(Duration.ofMillis(random.nextInt(MAX_COMMIT_DELAY_MILLIS)));
        }
        connection.commit();
    }
}
