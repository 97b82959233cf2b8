package dev.slicerelay.writes;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Compares the source's CPU time for office writes with that for the same statements from ordinary clients, and times one office's
 * backlog. Linux only. Arguments: the row writes a second, the seconds of each run or 0 for none, and the number of writes in the backlog.
 */
public final class WriteBenchmark {
    private static final int OFFICE_COUNT = 1500;
    private static final int PRODUCT_COUNT = 100;
    private static final int CLIENT_COUNT = 16;
    private static final int RELAY_COUNT = 3;
    private static final int ROUND_COUNT = 3;

    private final PostgresServer server;
    private final WriteFixture fixture;

    private enum Workload {
        /** An order with one line, and its change of stock. */
        SALE(3),
        STOCK_CHANGE(1);

        final int rowCount;

        Workload(int rowCount) {
            this.rowCount = rowCount;
        }
    }

    private WriteBenchmark(PostgresServer server) throws SQLException {
        this.server = server;
        fixture = new WriteFixture(server);
        fixture.install(WriteFixture.SHOP_SCHEMA + """
                TRUNCATE branch, product RESTART IDENTITY CASCADE;
                INSERT INTO branch SELECT generate_series(1, 1500);
                INSERT INTO product SELECT generate_series(1, 100);
                INSERT INTO customer (id, branch_id) SELECT id, id % 1500 + 1 FROM generate_series(0, 149999) id;
                INSERT INTO stock SELECT branch.id, product.id, 1000000 FROM branch, product;
                INSERT INTO sales_order (customer_id) SELECT id FROM customer;
                CREATE INDEX ON sales_order (customer_id); CREATE INDEX ON order_line (order_id); CREATE INDEX ON order_line (product_id);
                ANALYZE""", WriteFixture.SHOP_RULES);
        // A relay's store has these customers and products.
        fixture.history = (_, _) -> SliceHistory.Answer.YES;
        fixture.hasHead = true;
    }

    public static void main(String[] arguments) throws Exception {
        int rowRate = Integer.parseInt(arguments[0]);
        int seconds = Integer.parseInt(arguments[1]);
        try (PostgresServer server = PostgresServer.start(Map.of("shared_buffers", "1GB", "fsync", "on"))) {
            WriteBenchmark benchmark = new WriteBenchmark(server);
            for (Workload workload : Workload.values()) {
                int rate = rowRate / workload.rowCount;
                for (int round = 0; round < ROUND_COUNT && seconds > 0; round++) {
                    double ordinary = benchmark.runClients(workload, rate, rate * seconds);
                    double offices = benchmark.runOffices(workload, rate, rate * seconds);
                    System.out.printf(
                            Locale.ROOT,
                            "%s: %.0f us of source CPU for each ordinary transaction, %.0f for each office write: %.2f x%n",
                            workload,
                            ordinary,
                            offices,
                            offices / ordinary);
                }
            }
            benchmark.runBacklog(Integer.parseInt(arguments[2]));
            benchmark.fixture.close();
        }
    }

    private double runClients(Workload workload, int rate, int count) throws Exception {
        long startMicros = readServerMicros();
        long startNanos = System.nanoTime();
        try (ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT)) {
            List<Future<?>> results = new ArrayList<>();
            for (int client = 0; client < CLIENT_COUNT; client++) {
                int first = client;
                results.add(clients.submit(() -> {
                    try (Connection connection = fixture.database.connect()) {
                        connection.setAutoCommit(workload == Workload.STOCK_CHANGE);
                        Random random = new Random(first);
                        for (int index = first; index < count; index += CLIENT_COUNT) {
                            LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
                            runTransaction(connection, workload, 1 + index % OFFICE_COUNT, random);
                        }
                    }
                    return null;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
        return (double) (readServerMicros() - startMicros) / count;
    }

    private static void runTransaction(Connection connection, Workload workload, int office, Random random)
            throws SQLException {
        int product = 1 + random.nextInt(PRODUCT_COUNT);
        if (workload == Workload.SALE) {
            long order = queryKey(
                    connection,
                    "INSERT INTO sales_order (customer_id) VALUES (?) RETURNING id",
                    chooseCustomer(office, random));
            var _ = queryKey(
                    connection,
                    "INSERT INTO order_line (order_id, product_id, quantity) VALUES (?, ?, 1) RETURNING id",
                    order,
                    product);
        }
        var _ = queryKey(
                connection,
                "UPDATE stock SET quantity = quantity - 1 WHERE branch_id = ? AND product_id = ? RETURNING quantity",
                office,
                product);
        if (!connection.getAutoCommit()) {
            connection.commit();
        }
    }

    private static int chooseCustomer(int office, Random random) {
        return office - 1 + OFFICE_COUNT * random.nextInt(100);
    }

    private static long queryKey(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            try (ResultSet result = statement.executeQuery()) {
                return result.next() ? result.getLong(1) : 0;
            }
        }
    }

    private OfficeWrite createWrite(Workload workload, int office, Random random) {
        int product = 1 + random.nextInt(PRODUCT_COUNT);
        String sale = "{'insert': 'sales_order', 'values': {'customer_id': " + chooseCustomer(office, random) + "}},"
                + "{'insert': 'order_line', 'values': {'order_id': {'from': 0, 'column': 'id'}, 'product_id': "
                + product + ", 'quantity': 1}},";
        return fixture.createWrite(
                "[" + (workload == Workload.SALE ? sale : "") + "{'update': 'stock', 'key': {'branch_id': " + office
                        + ", 'product_id': " + product + "}, 'add': {'quantity': -1}}]");
    }

    /** As a relay's session does, each office has one call outstanding, and its later writes share the next. */
    private double runOffices(Workload workload, int rate, int count) {
        Random random = new Random(1);
        List<List<OfficeWrite>> queues = new ArrayList<>();
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int office = 0; office < OFFICE_COUNT; office++) {
            queues.add(new ArrayList<>());
            calls.add(CompletableFuture.completedFuture(null));
        }
        long startMicros = readServerMicros();
        long startNanos = System.nanoTime();
        for (int index = 0; index < count + OFFICE_COUNT; index++) {
            int office = index % OFFICE_COUNT;
            if (index < count) {
                LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
                queues.get(office).add(createWrite(workload, office + 1, random));
            } else {
                calls.get(office).join();
            }
            if (calls.get(office).isDone()) {
                calls.get(office).join();
                calls.set(office, submitWrites(office + 1, queues.set(office, new ArrayList<>())));
            }
        }
        calls.forEach(CompletableFuture::join);
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        // The deletion of the receipts is part of the cost.
        fixture.awaitCondition("SELECT pg_sleep(6) IS NOT NULL");
        double micros = (double) (readServerMicros() - startMicros) / count;
        requireNoRejection();
        System.out.printf(Locale.ROOT, "  %d writes in %d ms%n", count, elapsedMillis);
        return micros;
    }

    private CompletableFuture<Void> submitWrites(int office, List<OfficeWrite> writes) {
        return fixture.submitWrites(
                office % RELAY_COUNT, String.valueOf(office), "", writes, System.currentTimeMillis() * 1000);
    }

    private void runBacklog(int count) {
        Random random = new Random(2);
        long orderCount = fixture.database.queryLong("SELECT count(*) FROM sales_order");
        System.out.println("The source's process id is " + server.getPid());
        long startMicros = readServerMicros();
        long startNanos = System.nanoTime();
        for (int start = 0; start < count; start += 2000) {
            submitWrites(
                            1,
                            IntStream.range(start, Math.min(count, start + 2000))
                                    .mapToObj(_ -> createWrite(Workload.SALE, 1, random))
                                    .toList())
                    .join();
        }
        System.out.printf(
                Locale.ROOT,
                "A backlog of %d sales took %.1f s, and %.1f s of source CPU%n",
                fixture.database.queryLong("SELECT count(*) FROM sales_order") - orderCount,
                (System.nanoTime() - startNanos) / 1e9,
                (readServerMicros() - startMicros) / 1e6);
        requireNoRejection();
    }

    private void requireNoRejection() {
        List<String> reasons = fixture.database.queryRows("SELECT reason FROM slicerelay.rejected_write LIMIT 1");
        if (!reasons.isEmpty()) {
            throw new IllegalStateException(reasons.getFirst());
        }
    }

    /** Returns the CPU time of the server and of all its processes, ended ones included. */
    private long readServerMicros() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
        ProcessHandle postmaster = ProcessHandle.of(server.getPid()).orElseThrow();
        try {
            String stat = Files.readString(Path.of("/proc/" + postmaster.pid() + "/stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return 10_000 * (Long.parseLong(fields[13]) + Long.parseLong(fields[14]))
                    + postmaster
                            .children()
                            .flatMap(child -> child.info().totalCpuDuration().stream())
                            .mapToLong(TimeUnit.MICROSECONDS::convert)
                            .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
