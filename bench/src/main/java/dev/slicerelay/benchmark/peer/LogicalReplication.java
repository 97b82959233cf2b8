package dev.slicerelay.benchmark.peer;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.benchmark.deploy.SourceHost;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.HorizonLog;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.finvale.TableDefinition;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** PostgreSQL's logical replication: one publication with row filters, one slot and one subscription per office. */
final class LogicalReplication implements Replication {
    private static final Map<String, String> STATEMENTS = Transaction.loadStatements(LogicalReplication.class);
    private static final String DEADLOCK_DETECTED = "40P01";
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(30);

    /** The slot is read only between measurements. The LSN of a Commit message is what subscribers record as applied. */
    private static final String COMMIT_QUERY = """
            SELECT xid::text::bigint, lsn - '0/0'
            FROM pg_logical_slot_get_binary_changes('commits', NULL, NULL, 'proto_version', '1', 'publication_names', 'commits')
            WHERE get_byte(data, 0) = ascii('C')""";

    private final SourceHost sourceHost;
    private final Database source;
    private final PostgresServer officeServer;
    private final List<Integer> offices;
    private final Map<Long, Long> commitLsns = new HashMap<>();
    private final OriginMonitor origins;

    /** Denormalizes the source, and loads and subscribes the offices. The source must have no writers. */
    LogicalReplication(Dataset dataset, SourceHost sourceHost, PostgresServer officeServer) throws Exception {
        this.sourceHost = sourceHost;
        this.officeServer = officeServer;
        source = sourceHost.getDatabase();
        offices = dataset.getOffices();
        RowFilters.addRoutingColumns(source);
        source.execute("CREATE PUBLICATION commits FOR ALL TABLES");
        offices.forEach(this::createPublication);
        source.execute("SELECT pg_create_logical_replication_slot('commits', 'pgoutput')");
        createTemplate();
        Parallel.forEach(offices, Parallel.CORE_COUNT, this::createSubscriber);
        origins = new OriginMonitor(officeServer.getDatabase("postgres"));
    }

    /** The reorder buffer holds a full-size move without spilling to disk. */
    static Map<String, String> getPublisherSettings(int officeCount) {
        String slotCount = Integer.toString(officeCount + 20);
        return Map.of(
                "wal_level",
                "logical",
                "max_wal_senders",
                slotCount,
                "max_replication_slots",
                slotCount,
                "logical_decoding_work_mem",
                "128MB",
                "deadlock_timeout",
                "50ms");
    }

    private void createPublication(int office) {
        source.execute(RowFilters.PUBLISHED_TABLES.stream()
                .map(table -> table.name()
                        + RowFilters.findFilter(table, office)
                                .map(filter -> " WHERE (" + filter + ")")
                                .orElse(""))
                .collect(Collectors.joining(", ", "CREATE PUBLICATION office_" + office + " FOR TABLE ", "")));
    }

    /** The template has every table with the original's indexes, and the rows of the unfiltered tables. */
    private void createTemplate() throws SQLException, IOException {
        try (Connection publisher = source.connect();
                Connection template =
                        officeServer.createDatabase("office_template").connect()) {
            for (TableDefinition table : RowFilters.PUBLISHED_TABLES) {
                List<String> columns = Queries.queryStrings(
                        publisher,
                        "SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '"
                                + table.name() + "'::regclass AND attnum > 0 ORDER BY attnum");
                Queries.execute(template, "CREATE TABLE " + table.name() + " (" + String.join(", ", columns) + ")");
                if (RowFilters.findFilter(table, 1).isEmpty()) {
                    copyRows(publisher, template, table, "true");
                }
                Queries.execute(template, table.formatIndexStatements().collect(Collectors.joining(";")));
                Queries.execute(template, table.formatPrimaryKeyStatement());
            }
            Queries.execute(template, "VACUUM ANALYZE");
        }
    }

    /** Copies the rows itself, because the built-in synchronization creates a slot for each table of each office. */
    private void createSubscriber(int office) throws SQLException, IOException {
        officeServer
                .getDatabase("postgres")
                .execute("CREATE DATABASE office_" + office + " TEMPLATE office_template STRATEGY file_copy");
        try (Connection publisher = source.connect();
                Connection subscriber = getOfficeDatabase(office).connect()) {
            Queries.execute(subscriber, "SET synchronous_commit = off");
            for (TableDefinition table : RowFilters.PUBLISHED_TABLES) {
                Optional<String> filter = RowFilters.findFilter(table, office);
                if (filter.isPresent()) {
                    copyRows(publisher, subscriber, table, filter.orElseThrow());
                }
            }
            Queries.execute(
                    subscriber,
                    "CREATE SUBSCRIPTION office_" + office + " CONNECTION 'host=127.0.0.1 user=postgres port="
                            + sourceHost.getServer().getPort() + " dbname=" + SourceHost.DATABASE_NAME
                            + "' PUBLICATION office_" + office
                            + " WITH (copy_data = false, binary = true, synchronous_commit = on)");
        }
    }

    private static void copyRows(Connection from, Connection to, TableDefinition table, String filter)
            throws SQLException, IOException {
        ByteArrayOutputStream rows = new ByteArrayOutputStream();
        from.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT * FROM " + table.name() + " WHERE " + filter + ") TO STDOUT", rows);
        to.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table.name() + " FROM STDIN", new ByteArrayInputStream(rows.toByteArray()));
    }

    /** Retries deadlocks, which occur because a customer's reassignment locks all of the customer's rows. */
    @Override
    public Transaction.Commit runTransaction(Transaction transaction, Connection connection) throws SQLException {
        while (true) {
            try {
                return transaction.executeOn(connection, STATEMENTS);
            } catch (SQLException e) {
                if (!DEADLOCK_DETECTED.equals(e.getSQLState())) {
                    throw e;
                }
                if (!connection.getAutoCommit()) {
                    connection.rollback();
                }
            }
        }
    }

    @Override
    public void waitForOffices(Transaction.Commit broadcast) throws SQLException {
        try (Connection connection = source.connect()) {
            Queries.forEachRow(connection, COMMIT_QUERY, row -> commitLsns.put(row.getLong(1), row.getLong(2)));
        }
        long lsn = findHorizon(broadcast.transactionId()).number();
        Polling.waitUntil(
                "all subscribers have applied LSN " + lsn,
                DRAIN_TIMEOUT,
                () -> origins.countOfficesAt(lsn) == offices.size());
    }

    /** The position is the commit's LSN. It has no creation time, so the client's clock dates the commit. */
    @Override
    public HorizonLog.Entry findHorizon(long transactionId) {
        long lsn =
                requireNonNull(commitLsns.get(transactionId), () -> "no commit record of transaction " + transactionId);
        return new HorizonLog.Entry(lsn, Long.MAX_VALUE, transactionId + 1, List.of());
    }

    @Override
    public Map<Integer, DeliveryLog> readDeliveryLogs() {
        return origins.copyDeliveryLogs();
    }

    @Override
    public Database getOfficeDatabase(int office) {
        return officeServer.getDatabase("office_" + office);
    }

    @Override
    public String getRules() {
        return RowFilters.formatEquivalentRules();
    }

    @Override
    public void close() {
        origins.close();
    }
}
