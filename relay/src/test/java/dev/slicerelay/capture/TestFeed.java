package dev.slicerelay.capture;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.feed.JournalReader;
import dev.slicerelay.capture.feed.PostgresFeedSource;
import dev.slicerelay.capture.feed.RecordDecoder;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.capture.status.PendingDefinition;
import dev.slicerelay.control.ControlReplica;
import dev.slicerelay.control.KnownPolicy;
import dev.slicerelay.control.SourceControlPlane;
import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.replica.FeedThread;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** A running {@link FeedThread} with a {@link RecordingSink}. */
public final class TestFeed implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    public final RecordingSink sink = new RecordingSink();
    public final Source source;
    private final PostgresFeedSource.Options options;
    private final TemporaryDirectory controlDirectory = TemporaryDirectory.create("control");
    private final ControlReplica control;
    private FeedThread feed;

    public TestFeed(Database database, Duration retention) {
        source = Source.open(database.jdbcUrl());
        control = new ControlReplica(new SourceControlPlane(source), controlDirectory.path(), _ -> List.of());
        options = new PostgresFeedSource.Options(
                UUID.randomUUID().toString(),
                retention,
                Path.of(System.getProperty("java.io.tmpdir")),
                null,
                KnownPolicy.follow(control));
        try {
            control.start();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        feed = new FeedThread(source, sink, options);
        feed.start();
    }

    /** Starts a feed and waits for its first load. */
    public static TestFeed start(Database database) {
        TestFeed feed = new TestFeed(database, Duration.ofHours(1));
        feed.assertCopies("rebuild");
        return feed;
    }

    /** Returns rules that send {@code tables} to all offices of the table {@code branch}. */
    public static String formatRules(String... tables) {
        return Stream.of(tables)
                .map(table -> "  - {table: " + table + ", all_offices: true}\n")
                .collect(Collectors.joining("", "offices: branch\nrules:\n", ""));
    }

    /** Returns rules that send {@code table} to all offices, and give it statement triggers. */
    public static String formatStatementRules(String table) {
        return formatRules(table) + "tables: {" + table + ": {capture: statement}}\n";
    }

    public static void installRules(Database database, String rules) throws SQLException {
        try (Source source = Source.open(database.jdbcUrl())) {
            new Installer(source).install(RulesFile.parse(rules));
        }
    }

    /** Creates a database with the table {@code branch} and {@code schema}, owned by a role that is no superuser. */
    public static Database createDatabase(PostgresServer server, String schema) {
        String name = "capture_" + UUID.randomUUID().toString().replace('-', '_');
        server.createDatabase(name)
                .execute("CREATE ROLE " + name + " LOGIN; ALTER DATABASE " + name + " OWNER TO " + name);
        Database database = server.getDatabase(name, name);
        database.execute("CREATE TABLE branch (id integer PRIMARY KEY); INSERT INTO branch VALUES (1);" + schema);
        return database;
    }

    /** Returns a reader for the latest catalog state, which {@code start} has. */
    public static JournalReader createJournalReader(Source source, Connection connection, Horizon start, Path directory)
            throws SQLException {
        FeedPoint point = new FeedPoint(
                start,
                Installation.readDefinition(source),
                CatalogState.findLatestState(connection).orElseThrow());
        return new JournalReader(source, RecordDecoder.forState(point), directory);
    }

    public static String getName(Database database) {
        return database.queryRows("SELECT current_database()").getFirst();
    }

    public static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(condition);
    }

    public void awaitConfirmation() {
        long nowNanos = System.nanoTime();
        waitUntil(() -> sink.isCurrentAsOf(nowNanos));
    }

    public Optional<PendingDefinition> findPendingDefinition() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return PendingDefinition.findLatest(connection);
        }
    }

    /** Waits for the feed's confirmation of the latest definition, after which the sink must equal the source. */
    public void assertExact() {
        awaitConfirmation();
        waitUntil(() -> findPendingDefinition().isEmpty());
        awaitConfirmation();
        for (Table table : sink.getDefinition().schema().tables()) {
            assertThat(getRows(table.name())).as(table.name()).isEqualTo(readSourceRows(table));
        }
    }

    /** Asserts that the sink is exact, and which copies it has needed since the last call. */
    public void assertCopies(String... expectedCopies) {
        assertExact();
        assertThat(sink.drainCopies()).containsExactlyInAnyOrder(expectedCopies);
    }

    private List<String> readSourceRows(Table table) {
        String columns = table.columns().stream()
                .map(column -> Statements.quoteIdentifier(column.name()))
                .collect(Collectors.joining(","));
        try (Connection connection = source.openConnection()) {
            String name =
                    Statements.quoteIdentifier(table.namespace()) + "." + Statements.quoteIdentifier(table.name());
            StringWriter output = new StringWriter();
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT " + columns + " FROM " + name + ") TO STDOUT", output);
            return output.toString()
                    .lines()
                    .map(line -> formatLine(table, line))
                    .sorted()
                    .toList();
        } catch (SQLException | IOException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A subnormal real has several short forms, such as 6e-45 and 5.6e-45, so it gets that of the sink. */
    private static String formatLine(Table table, String copyLine) {
        String[] fields = copyLine.split("\t", -1);
        for (int index = 0; index < fields.length; index++) {
            Column column = table.columns().get(index);
            if (column.kind() == ValueKind.REAL && fields[index].matches(".*e-4\\d")) {
                fields[index] = Float.valueOf(fields[index])
                        .toString()
                        .replace(".0E", "E")
                        .replace('E', 'e');
            }
        }
        return String.join("|", fields);
    }

    public List<String> getRows(String table) {
        return sink.getCommits().getLast().getRows(table);
    }

    public String awaitBlockedReason() {
        waitUntil(() -> sink.getBlockedReason() != null);
        return requireNonNull(sink.getBlockedReason());
    }

    public void markDurable() {
        markDurable(sink.getPosition());
    }

    public void markDurable(Position position) {
        feed.getFeed().setDurablePosition(position);
    }

    /** Blocks the capture thread between two polls, until the result is completed. */
    public CompletableFuture<Boolean> suspendFeed() {
        CompletableFuture<Boolean> suspended = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        sink.setConfirmationHook(() -> {
            suspended.complete(true);
            resumed.join();
        });
        waitUntil(suspended::isDone);
        return resumed;
    }

    public void stopFeed() {
        feed.close();
    }

    /** Starts a new feed from the sink's position, as a relay does from its checkpoint. */
    public void resumeFeed() {
        feed = new FeedThread(source, sink, options);
        feed.getFeed().resumeFrom(sink.getPosition(), sink.getDefinition());
        feed.start();
    }

    @Override
    public void close() {
        feed.close();
        control.close();
        source.close();
        controlDirectory.close();
    }
}
