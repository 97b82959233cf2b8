package dev.slicerelay.office.apply.jdbc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.testkit.PostgresServer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * An office database, a second connection that acts as the local application, and a minimal relay.
 *
 * <p>A row is written {@code table|value|...} in PostgreSQL's text form, with {@code null} for NULL. A change is a row
 * after {@code +} (insert) or {@code ~} (update), or a key after {@code -} (delete).
 */
public final class TestOffice implements AutoCloseable {
    /** The database product. */
    public enum Engine {
        SQLITE,
        POSTGRES
    }

    private final Engine engine;
    private final String target;
    private SizeThresholds thresholds;
    private final Connection application;
    private final List<Consumer<DeliveredKeys>> pendingOrigins = new ArrayList<>();
    private OfficeDatabase database;
    private long expectedRowCount;
    private Schema schema = TestSchemas.SHOP;

    public TestOffice(Engine engine, Path directory) throws SQLException {
        this(
                engine,
                engine == Engine.SQLITE
                        ? directory
                                .resolve("office " + UUID.randomUUID() + ".db")
                                .toString()
                        : PostgresServer.getShared().createDatabase().jdbcUrl());
    }

    public TestOffice(Engine engine, String target) throws SQLException {
        this(engine, target, OfficeDatabases.DEFAULT_MIN_MERGED_ROW_COUNT);
    }

    public TestOffice(Engine engine, String target, long minMergedRowCount) throws SQLException {
        this(engine, target, new SizeThresholds(minMergedRowCount, SizeThresholds.DEFAULT.minArrivalOrderRowCount()));
    }

    public TestOffice(Engine engine, String target, SizeThresholds thresholds) throws SQLException {
        this.thresholds = thresholds;
        this.engine = engine;
        this.target = target;
        database = OfficeDatabases.open(target, "A", "source", true, thresholds);
        application = DriverManager.getConnection(engine == Engine.SQLITE ? "jdbc:sqlite:" + target : target);
    }

    /** Makes the office choose the strategy of a large delivery, whatever the real size. */
    public void setLargeDeliveries(boolean large) {
        expectedRowCount = large ? 1_000_000 : 0;
    }

    public void setExpectedRowCount(long rowCount) {
        expectedRowCount = rowCount;
    }

    public OfficeDatabase getDatabase() {
        return database;
    }

    public String getTarget() {
        return target;
    }

    public void setSchema(Schema newSchema) {
        schema = newSchema;
    }

    /**
     * Makes the next delivery state that table 0 had the key of the committed schema. An origin is {@code OLD>NEW}, with an empty
     * {@code OLD} for a new row and {@code ?} for an unknown one.
     */
    public void setOrigins(boolean isCopy, String... origins) {
        setOrigins(0, isCopy, List.of(origins));
    }

    public void setOrigins(int table, boolean isCopy, List<String> origins) {
        pendingOrigins.add(keys -> {
            KeyFormat previousFormat =
                    KeyFormat.forTable(requireNonNull(database.getSchema()).getTable(table));
            KeyFormat format = KeyFormat.forTable(schema.getTable(table));
            keys.addOrigins(new Message.KeyOrigins(
                    table,
                    previousFormat.computeHash(),
                    isCopy,
                    origins.stream()
                            .map(origin -> {
                                String[] parts = origin.split(">", -1);
                                byte[] key = parseKey(format, parts[1]);
                                return switch (parts[0]) {
                                    case "" -> KeyOrigin.forNewRow(key);
                                    case "?" -> KeyOrigin.forUnknownRow(key);
                                    default -> KeyOrigin.forKnownRow(key, parseKey(previousFormat, parts[0]));
                                };
                            })
                            .toList()));
        });
    }

    private static byte[] parseKey(KeyFormat format, String values) {
        return requireNonNull(format.parseKey(Arrays.asList(values.split("\\|", -1))));
    }

    /** Makes the next delivery carry a declaration for table 0. */
    public void declareKey(KeyDeclaration.Match match, Integer... columns) {
        pendingOrigins.add(keys -> keys.addDeclaration(0, new KeyDeclaration(match, List.of(columns))));
    }

    public void restartOffice(SizeThresholds newThresholds) {
        thresholds = newThresholds;
        restartOffice();
    }

    public void restartOffice() {
        database.close();
        database = OfficeDatabases.open(target, "A", "source", true, thresholds);
    }

    public void deliverChanges(String... changes) {
        deliverChanges(List.of(changes));
    }

    public void deliverChanges(List<String> changes) {
        deliverChunks(encodeChanges(changes));
    }

    public void deliverChunks(Iterable<Message.Chunk> chunks) {
        deliverChunks(chunks, () -> {});
    }

    /** Each attempt runs {@code beforeCommit} when it has applied the rows. */
    public void deliverChunks(Iterable<Message.Chunk> chunks, Runnable beforeCommit) {
        Position from = database.getReport().position();
        Supplier<Position> to = () -> {
            beforeCommit.run();
            return new Position(7, from.horizon() + 1, 0);
        };
        try (DeliveredKeys keys = new DeliveredKeys()) {
            pendingOrigins.forEach(addition -> addition.accept(keys));
            pendingOrigins.clear();
            database.setDeliveredKeys(keys);
            database.applyDelivery(schema, from, to, chunks, expectedRowCount);
        }
    }

    public List<Message.Chunk> encodeChanges(List<String> changes) {
        Map<ChunkGroup, List<byte[]>> groups = new HashMap<>();
        for (String change : changes) {
            Operation operation = Operation.values()["+~-".indexOf(change.charAt(0))];
            addImage(groups, findTable(change.substring(1)), operation, encodeRow(change.substring(1), operation));
        }
        return encodeGroups(groups);
    }

    /** Delivers the difference between the office's rows and {@code rows}, and returns its row count. */
    public int reconcileRows(String... rows) {
        List<Message.Chunk> difference = computeDifference(List.of(rows));
        deliverChunks(difference);
        assertThat(computeDifference(List.of(rows)))
                .as("difference after a reconciliation")
                .isEmpty();
        return difference.stream().mapToInt(Message.Chunk::rowCount).sum();
    }

    public List<Message.Chunk> computeDifference(Collection<String> rows) {
        Map<ChunkGroup, List<byte[]>> groups = new HashMap<>();
        try (OfficeDatabase.ComparisonSnapshot snapshot = database.openComparison(schema)) {
            for (int index : BoundTable.listIndexes(schema.tables())) {
                Table table = schema.getTable(index);
                Map<ByteBuffer, Long> hashes = new HashMap<>();
                snapshot.scanTable(
                        index,
                        row -> assertThat(
                                        hashes.put(ByteBuffer.wrap(RowWriter.encodeKey(table, row)), row.computeHash()))
                                .isNull());
                rows.stream().filter(text -> findTable(text) == index).forEach(text -> {
                    byte[] image = encodeRow(text, Operation.INSERT);
                    Row row = new RowReader(table.columns()).wrap(image);
                    Long hash = hashes.remove(ByteBuffer.wrap(RowWriter.encodeKey(table, row)));
                    if (hash == null || hash != row.computeHash()) {
                        addImage(groups, index, hash == null ? Operation.INSERT : Operation.UPDATE, image);
                    }
                });
                for (ByteBuffer key : hashes.keySet()) {
                    byte[] bytes = new byte[key.remaining()];
                    key.get(0, bytes);
                    addImage(groups, index, Operation.DELETE, bytes);
                }
            }
        }
        return encodeGroups(groups);
    }

    /** Returns the warning that says why the last attempted page merge was declined, if it was. */
    public Optional<String> findMergeWarning() {
        return database.getReport().warnings().stream()
                .filter(warning -> warning.kind() == Warning.Kind.PAGE_MERGE_DECLINED)
                .map(Warning::text)
                .findFirst();
    }

    public void retryExceptions() {
        boolean unfinished;
        do {
            unfinished = database.retryExceptions();
        } while (unfinished);
    }

    public List<ExceptionEntry> readEntries() {
        List<ExceptionEntry> entries = new ArrayList<>();
        OfficeDatabase.ExceptionPage page = new OfficeDatabase.ExceptionPage(List.of(), 0, false);
        while (!page.last()) {
            page = database.readExceptions(page.nextCursor(), 100);
            entries.addAll(page.entries());
        }
        OfficeReport report = database.getReport();
        assertThat(report.parkedCount() + report.heldCount() + report.retainedCount())
                .isEqualTo(entries.size());
        return entries;
    }

    /** Returns each exception as {@code STATE table|key}. */
    public List<String> listExceptions() {
        return readEntries().stream()
                .map(entry -> entry.state() + " " + entry.table() + "|" + String.join("|", entry.key()))
                .toList();
    }

    public void executeSql(String... statements) throws SQLException {
        for (String sql : statements) {
            try (Statement statement = application.createStatement()) {
                statement.execute(sql);
            }
        }
    }

    /** Executes statements with foreign keys off. */
    public void editByHand(String... statements) throws SQLException {
        executeSql(engine == Engine.SQLITE ? "PRAGMA foreign_keys = OFF" : "SET session_replication_role = replica");
        executeSql(statements);
    }

    /** Adds a trigger that refuses {@code event} on {@code table} when {@code condition} holds. */
    public void addRefusal(String table, String event, String condition) throws SQLException {
        String name = "refuse_" + table + "_" + event;
        String prefix = "CREATE TRIGGER " + name + " BEFORE " + event + " ON " + table + " FOR EACH ROW ";
        if (engine == Engine.SQLITE) {
            executeSql(prefix + "WHEN " + condition + " BEGIN SELECT RAISE(ABORT, 'refused locally'); END");
        } else {
            executeSql(
                    "CREATE FUNCTION " + name + "() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF " + condition
                            + " THEN RAISE 'refused locally'; END IF; RETURN coalesce(new, old); END $$",
                    prefix + "EXECUTE FUNCTION " + name + "()");
        }
    }

    public void dropRefusal(String table, String event) throws SQLException {
        String name = "refuse_" + table + "_" + event;
        executeSql(engine == Engine.SQLITE ? "DROP TRIGGER " + name : "DROP FUNCTION " + name + " CASCADE");
    }

    /** Returns the column that the validated foreign key of {@code table} references. */
    public String readParentColumn(String table) throws SQLException {
        return queryRows(
                        engine == Engine.SQLITE
                                ? "SELECT \"to\" FROM pragma_foreign_key_list('" + table + "')"
                                : "SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = confkey[1] WHERE conrelid = '"
                                        + table + "'::regclass AND convalidated")
                .getFirst();
    }

    /** Returns each row of a query as {@code value|...}. */
    public List<String> queryRows(String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = application.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }

    private record ChunkGroup(int table, Operation operation) {}

    private static void addImage(Map<ChunkGroup, List<byte[]>> groups, int table, Operation operation, byte[] image) {
        groups.computeIfAbsent(new ChunkGroup(table, operation), group -> new ArrayList<>())
                .add(image);
    }

    private List<Message.Chunk> encodeGroups(Map<ChunkGroup, List<byte[]>> groups) {
        Comparator<ChunkGroup> order = Comparator.comparingInt(
                group -> group.operation() == Operation.DELETE ? 1000 - group.table() : group.table());
        return groups.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(order.thenComparing(ChunkGroup::operation)))
                .flatMap(group -> group.getValue().stream()
                        .gather(Gatherers.windowFixed(ChunkCodec.MAX_ROW_COUNT))
                        .map(images -> ChunkCodec.encodeChunk(
                                schema, group.getKey().table(), group.getKey().operation(), null, images)))
                .toList();
    }

    private int findTable(String row) {
        return TestSchemas.findTable(schema.tables(), row.substring(0, row.indexOf('|')));
    }

    private byte[] encodeRow(String row, Operation operation) {
        String[] values = row.split("\\|", -1);
        int table = findTable(row);
        CopyText format = operation == Operation.DELETE
                ? CopyText.forKeys(schema.getTable(table))
                : CopyText.forRows(schema, table);
        return format.parseValues(index -> values[index + 1].equals("null") ? null : values[index + 1]);
    }

    @Override
    public void close() throws SQLException {
        application.close();
        database.close();
    }
}
