package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.office.AppliedDelivery;
import dev.slicerelay.office.OfficeSession;
import dev.slicerelay.office.RelayLink;
import dev.slicerelay.office.Spool;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.outbox.OutboxSession;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.WriteSigner;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks P7 with the production session, uploader, SQLite outbox and stream checks, on one thread. A till writes while connections
 * drop, the office crashes, and its file and the source are restored. {@code -Dsimulation.writeSeeds=N} runs more seeds.
 */
class WriteSimulationTest {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(60);

    /** An answer may be lost just before the faults end, and a receipt may be awaited for several doubled timeouts. */
    private static final int CONVERGENCE_SECONDS = 120;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("simulation.writeSeeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyWriteIsDecidedOnceAndInOrder(long seed, @TempDir Path directory) {
        Environment environment = new Environment(seed);
        WriteSource source = new WriteSource(environment);
        Till till = new Till(environment, source, directory);
        try {
            till.startOffice();
            environment.repeatDuringFaults(20, environment.chooseInt(500, 3000), till::insertWrite);
            environment.repeatDuringFaults(300, environment.chooseInt(4000, 20_000), till::injectFault);
            environment.queue.runFor(FAULT_DURATION);
            environment.stopFaults();
            for (int second = 0; second < CONVERGENCE_SECONDS && !till.isCurrent(); second++) {
                environment.queue.runFor(Duration.ofSeconds(1));
            }

            assertThat(till.isCurrent())
                    .as("the office is current, and has no pending write")
                    .isTrue();
            List<Long> decided = List.copyOf(source.getHead().decisions().values());
            assertThat(decided).as("P7: no write is decided twice").doesNotHaveDuplicates();
            assertThat(till.committedSerials).hasSizeGreaterThan(10);
            assertThat(decided)
                    .filteredOn(till.committedSerials::contains)
                    .as("P7: every committed write is decided, in order")
                    .isEqualTo(till.committedSerials);
        } finally {
            till.stopOffice();
        }
    }

    /** An office and its application. */
    private static final class Till implements OfficeSession.Listener, RelayLink {
        /** The writes that the file's present line of backups has committed. */
        final List<Long> committedSerials = new ArrayList<>();

        private final Environment environment;
        private final WriteSource source;
        private final Path directory;
        private final OfficeFile file;

        /** The writes of a restored file, whose receipts another run may have settled. */
        private final Set<Long> restoredSerials = new HashSet<>();

        private OfficeFile.Snapshot backup = OfficeFile.Snapshot.EMPTY;
        private List<Long> backupSerials = List.of();
        private SimulatedProcess process;
        private @Nullable OfficeDatabase database;
        private @Nullable OfficeSession session;
        private @Nullable WriteRoute route;
        private long lastSerial;

        Till(Environment environment, WriteSource source, Path directory) {
            this.environment = environment;
            this.source = source;
            this.directory = directory;
            file = new OfficeFile(directory.resolve("office"));
            process = new SimulatedProcess(environment);
        }

        void startOffice() {
            if (session != null) {
                return;
            }
            process = new SimulatedProcess(environment);
            database = OfficeDatabases.open(file.getPath(), "1", "source", false, environment.chooseInt(1, 1 << 30));
            OfficeSession started = new OfficeSession(
                    database,
                    new Spool(directory, 1 << 20),
                    new OfficeSession.Environment(
                            this::getNowMillis, InstantSource.fixed(Instant.EPOCH), Runnable::run),
                    this);
            started.enableOutbox(new OutboxSession.Environment(
                    this::getNowMillis,
                    environment.random::nextLong,
                    () -> new WriteSigner("1", WriteRoute.SECRET_HASH),
                    this::startPolling));
            session = started;
            process.repeatTask(100, 1000, () -> {
                started.runTimers();
                if (route == null) {
                    route = new WriteRoute(environment, source, process, this::receiveMessage);
                    started.onConnected(this, "1", new byte[0], Message.Hello.ANY_RELAY);
                }
                route.deliverChanges();
            });
        }

        private OutboxSession.Poller.Handle startPolling(IntSupplier task, Runnable cleanup) {
            AtomicBoolean isStopped = new AtomicBoolean();
            process.repeatTask(20, 400, () -> {
                if (!isStopped.get()) {
                    int _ = task.getAsInt();
                }
            });
            return new OutboxSession.Poller.Handle() {
                @Override
                public void stopPolling() {
                    isStopped.set(true);
                    cleanup.run();
                }
            };
        }

        /** Leaves the files as a crash would. */
        void stopOffice() {
            close();
            process.kill();
            OfficeFile.Snapshot snapshot = file.takeSnapshot();
            try (OfficeDatabase _ = database;
                    OfficeSession _ = session) {
                database = null;
                session = null;
            }
            file.restoreSnapshot(snapshot);
        }

        void injectFault() {
            switch (environment.random.nextInt(8)) {
                case 0, 1 -> close();
                case 2 -> crashOffice();
                case 3, 4 -> {
                    backup = file.takeSnapshot();
                    backupSerials = List.copyOf(committedSerials);
                }
                case 5 -> {
                    if (!backupSerials.isEmpty()) {
                        crashOffice();
                        file.restoreSnapshot(backup);
                        committedSerials.retainAll(backupSerials);
                        restoredSerials.addAll(backupSerials);
                    }
                }
                default -> {
                    source.restoreBackup();
                    close();
                }
            }
        }

        private void crashOffice() {
            stopOffice();
            environment.queue.scheduleAt(environment.chooseDeadline(200, 5000), this::startOffice);
        }

        void insertWrite() {
            if (!file.listObjects("view", "slicerelay_outbox").isEmpty()) {
                committedSerials.add(++lastSerial);
                file.queryRows(
                        "INSERT INTO slicerelay_outbox (write_id, operations) VALUES (?, ?)",
                        lastSerial,
                        WriteSource.formatOperations(lastSerial));
            }
        }

        private void receiveMessage(Message message) {
            requireNonNull(session).onMessage(message);
            if (message instanceof Message.Commit || message instanceof Message.SourceHistory) {
                checkOutbox();
            }
        }

        /** A write is pending exactly while the office's position lacks its decision, and shows in the merged view exactly once. */
        private void checkOutbox() {
            Set<Long> decided =
                    Set.copyOf(source.getState(getPosition()).decisions().values());
            Map<Long, String> states = readStates();
            assertThat(states.keySet()).containsExactlyElementsOf(committedSerials);
            states.forEach((serial, state) -> {
                String expected =
                        !decided.contains(serial) ? "pending" : WriteSource.isRejected(serial) ? "rejected" : "applied";
                assertThat(state)
                        .as("write %d", serial)
                        .isIn(expected, restoredSerials.contains(serial) ? "pending" : expected);
            });
            long expectedAmount = decided.stream()
                            .filter(serial -> !WriteSource.isRejected(serial))
                            .count()
                    + states.values().stream().filter("pending"::equals).count();
            assertThat(file.queryRows("SELECT amount FROM total_merged").getFirst()[0])
                    .hasToString(Long.toString(expectedAmount));
        }

        private Map<Long, String> readStates() {
            Map<Long, String> states = new LinkedHashMap<>();
            file.queryRows("SELECT write_id, state FROM slicerelay_outbox ORDER BY sequence")
                    .forEach(row -> states.put(Long.valueOf((String) row[0]), (String) row[1]));
            return states;
        }

        private Position getPosition() {
            return requireNonNull(database).getReport().position();
        }

        boolean isCurrent() {
            return database != null
                    && getPosition().equals(source.getHead().position())
                    && !readStates().containsValue("pending");
        }

        private long getNowMillis() {
            return TimeUnit.NANOSECONDS.toMillis(environment.queue.getNanos());
        }

        @Override
        public void send(Message message) {
            requireNonNull(route).sendToRelay(message);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void awaitWritable() {}

        /** Drops the connection. */
        @Override
        public void close() {
            if (route != null) {
                route.dropConnection();
                route = null;
                requireNonNull(session).onDisconnected();
            }
        }

        @Override
        public void onApplied(AppliedDelivery delivery) {}

        @Override
        public boolean storeToken(Token token) {
            return false;
        }
    }
}
