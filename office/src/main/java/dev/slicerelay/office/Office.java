package dev.slicerelay.office;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.util.Native;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.office.apply.FatalDatabaseException;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.office.apply.sqlite.session.TemporaryFiles;
import dev.slicerelay.office.outbox.OutboxSession;
import dev.slicerelay.office.outbox.PollingThread;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.protocol.RateLimiter;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.WriteSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running office node, which keeps a SQLite or PostgreSQL database equal to its slice.
 *
 * {@snippet :
 * try (Office office = Office.builder()
 *         .relays("relay1.example:7400,relay2.example:7400")
 *         .tokenFile(Path.of("office.token"))
 *         .database("office.db")
 *         .listener(delivery -> refreshViews(delivery.tables()))
 *         .start()) {
 *     office.awaitTermination();
 * }
 * }
 */
public final class Office implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Office.class);
    private static final long OPEN_RETRY_SECONDS = 3;
    private static final long SPOOL_MEMORY_BYTES = 512 * 1024;

    private final List<Endpoint> relays;
    private final String databaseTarget;
    private final boolean adopt;
    private final List<String> loggedTables;
    private final boolean exitsWhenCurrent;
    private final long minMergedRowCount;
    private final @Nullable RateLimiter rateLimiter;
    private final Path spoolDirectory;
    private final OfficeCredentials credentials;
    private final @Nullable DeliveryLog deliveryLog;
    private final List<Consumer<AppliedDelivery>> listeners;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final MachineQueue queue = MachineQueue.forCurrentUser();
    private final Thread thread;

    private volatile @Nullable Throwable failure;

    private Office(Builder builder, OfficeCredentials credentials) {
        this.credentials = credentials;
        relays = builder.relays;
        databaseTarget = builder.database;
        adopt = builder.adopt;
        loggedTables = builder.loggedTables;
        exitsWhenCurrent = builder.exitsWhenCurrent;
        rateLimiter = builder.maxBytesPerSecond == null
                ? null
                : new RateLimiter(builder.maxBytesPerSecond, System.nanoTime());
        minMergedRowCount =
                builder.pageMerge ? OfficeDatabases.DEFAULT_MIN_MERGED_ROW_COUNT : OfficeDatabases.NO_PAGE_MERGE;
        spoolDirectory = builder.getSpoolDirectory();
        listeners = List.copyOf(builder.listeners);
        Optional<OfficeDatabase> database =
                Optional.ofNullable(builder.customDatabase).or(() -> openDatabase(_ -> {}));
        try {
            deliveryLog = builder.deliveryLog == null ? null : new DeliveryLog(builder.deliveryLog);
        } catch (ConfigurationException e) {
            database.ifPresent(OfficeDatabase::close);
            throw e;
        }

        thread = Thread.ofPlatform().name("slicerelay-office").daemon(false).unstarted(() -> runOffice(database));
    }

    public static Builder builder() {
        return new Builder();
    }

    /**
     * Blocks until the office has stopped.
     *
     * @throws RejectedException if it stopped because its token is unknown or revoked
     * @throws ConfigurationException if it stopped because its database is not its own
     * @throws FatalDatabaseException if it stopped because its WAL was deleted
     */
    public void awaitTermination() throws InterruptedException {
        thread.join();
        switch (failure) {
            case null -> {}
            case RuntimeException exception -> throw exception;
            case Throwable other -> throw new IllegalStateException("the office failed: " + other, other);
        }
    }

    /** Stops the office and, unless a listener calls it, waits for the transaction or connection attempt in progress. */
    @Override
    public void close() {
        stopSignal.countDown();
        try {
            if (!thread.equals(Thread.currentThread())) {
                thread.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runOffice(Optional<OfficeDatabase> initialDatabase) {
        try (deliveryLog) {
            Optional<OfficeDatabase> database = initialDatabase;
            while (database.isEmpty() && !stopSignal.await(OPEN_RETRY_SECONDS, TimeUnit.SECONDS)) {
                database = openDatabase(this::reportFailure);
            }
            if (database.isPresent()) {
                runSession(database.orElseThrow());
            }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            failure = e;
            boolean expected = e instanceof RejectedException
                    || e instanceof ConfigurationException
                    || e instanceof FatalDatabaseException;
            LOG.atError()
                    .setCause(expected ? null : e)
                    .log("Office {} stopped: {}", credentials.getToken().officeId(), e.getMessage());
        }
    }

    private void runSession(OfficeDatabase database) throws InterruptedException {
        database.setLoggedTables(loggedTables);
        ExecutorService comparisonExecutor = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .name("slicerelay-office-comparison")
                .daemon()
                .factory());
        OfficeSession session = new OfficeSession(
                database,
                new Spool(spoolDirectory, SPOOL_MEMORY_BYTES),
                new OfficeSession.Environment(
                        MonotonicClock::getMonotonicMillis,
                        InstantSource.system(),
                        comparisonExecutor,
                        Thread.ofPlatform().name("slicerelay-office-apply").daemon()::start,
                        queue),
                new SessionListener());
        try (database;
                comparisonExecutor;
                session) {
            session.restoreProgress(new ProgressFile(spoolDirectory, credentials.getToken(), databaseTarget));
            session.enableOutbox(new OutboxSession.Environment(
                    MonotonicClock::getMonotonicMillis,
                    () -> ThreadLocalRandom.current().nextLong(),
                    () -> WriteSigner.forToken(credentials.getToken()),
                    PollingThread::startPolling));
            new ConnectionLoop(relays, credentials, rateLimiter, session, stopSignal).run();
        }
    }

    private Optional<OfficeDatabase> openDatabase(Consumer<OfficeDatabaseException> onFailure) {
        Token token = credentials.getToken();
        try {
            loadCompressionLibrary();
            return Optional.of(OfficeDatabases.open(
                    databaseTarget,
                    token.officeId(),
                    Long.toHexString(token.installationId()),
                    adopt,
                    minMergedRowCount));
        } catch (OfficeDatabaseException e) {
            LOG.warn("Cannot open the office database, will retry: {}", e.getMessage());
            onFailure.accept(e);
            return Optional.empty();
        }
    }

    /** A class whose initializer fails to extract the library, as on a full disk, stays unusable. */
    private static void loadCompressionLibrary() {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new OfficeDatabaseException("cannot load the native library of Zstandard: " + e.getMessage(), e);
        }
    }

    private void reportFailure(OfficeDatabaseException error) {
        Token token = credentials.getToken();
        credentials
                .getDialer()
                .connect(RelaySelector.rankRelays(token.officeId(), relays), null, 0)
                .ifPresent(connection -> FailureReporter.reportFailure(connection, credentials, error));
    }

    private final class SessionListener implements OfficeSession.Listener {

        private static final Duration YIELD_INTERVAL = Duration.ofMillis(550);

        /** After a large delivery, an office waits up to this many intervals for the machine's others, whose rows are older. */
        private static final int MAX_YIELD_INTERVAL_COUNT = 4;

        @Override
        public void onRetried(AppliedDelivery retry) {
            listeners.forEach(listener -> callListener(listener, retry));
        }

        private static void callListener(Consumer<AppliedDelivery> listener, AppliedDelivery delivery) {
            try {
                listener.accept(delivery);
            } catch (Exception | AssertionError | LinkageError e) {
                // A listener in another JVM language can throw a checked exception.
                LOG.warn("A listener failed for horizon {}", delivery.position().horizon(), e);
            }
        }

        @Override
        public void onApplied(AppliedDelivery delivery) {
            if (deliveryLog != null) {
                callListener(deliveryLog::appendDelivery, delivery);
            }
            listeners.forEach(listener -> callListener(listener, delivery.withListenerRowCount()));

            int intervalCount =
                    delivery.rowCount() >= DeliveryReceiver.MIN_QUEUED_ROW_COUNT ? MAX_YIELD_INTERVAL_COUNT : 0;
            for (; intervalCount > 0 && queue.wasContendedWithin(2 * YIELD_INTERVAL.toMillis()); intervalCount--) {
                LockSupport.parkNanos(YIELD_INTERVAL.toNanos());
            }
        }

        @Override
        public void onCurrent() {
            if (exitsWhenCurrent) {
                LOG.info(
                        "Office {} is current, and stops",
                        credentials.getToken().officeId());
                stopSignal.countDown();
            }
        }

        @Override
        public boolean storeToken(Token token) {
            return credentials.getTokenFile().storeToken(token);
        }
    }

    /** The settings of an office. The relays, the token file and the database are required. */
    public static final class Builder {
        private final List<Consumer<AppliedDelivery>> listeners = new ArrayList<>();
        private List<Endpoint> relays = List.of();
        private String database = "";
        private List<String> loggedTables = List.of();
        private boolean adopt;
        private boolean exitsWhenCurrent;
        private boolean pageMerge = true;
        private @Nullable OfficeDatabase customDatabase;
        private @Nullable Path tokenFile;
        private @Nullable Path deliveryLog;
        private @Nullable Path spoolDirectory;
        private @Nullable HttpProxy proxy;
        private @Nullable Long maxBytesPerSecond;

        private Builder() {}

        /** Sets the relays, as {@code HOST:PORT} addresses separated by commas, in any order. */
        public Builder relays(String addresses) {
            relays = Stream.of(addresses.split(",", -1)).map(Endpoint::parse).toList();
            return this;
        }

        /** Sets the HTTP proxy for all connections to relays, as {@code http://[USER:PASSWORD@]HOST:PORT}. The default is none. */
        public Builder proxy(@Nullable String url) {
            proxy = url == null || url.isEmpty() ? null : HttpProxy.parse(url);
            return this;
        }

        /** Sets the highest download rate, such as {@code 2Mbit}. The default is no limit. */
        public Builder maxRate(@Nullable String rate) {
            maxBytesPerSecond = rate == null ? null : RateLimiter.parseRate(rate);
            return this;
        }

        /** Sets the file with the office's token. A rotation replaces the file, so its directory should be writable. */
        public Builder tokenFile(Path file) {
            tokenFile = file;
            return this;
        }

        /** Sets the office database: the path of a SQLite file, or a PostgreSQL URL. */
        public Builder database(String target) {
            database = target;
            return this;
        }

        /** Sets another implementation of the office database, which the office closes when it stops. */
        public Builder database(OfficeDatabase implementation) {
            customDatabase = implementation;
            return this;
        }

        /** Lets the office overwrite and delete rows that it did not deliver, or that another installation did. The default is false. */
        public Builder adopt(boolean allowed) {
            adopt = allowed;
            return this;
        }

        /** Sets whether the office stops once it has everything that the source committed before its start. The default is false. */
        public Builder exitWhenCurrent(boolean enabled) {
            exitsWhenCurrent = enabled;
            return this;
        }

        /** Sets whether large deliveries are merged into the pages of a SQLite file, instead of applied through SQL. The default is true. */
        public Builder pageMerge(boolean enabled) {
            pageMerge = enabled;
            return this;
        }

        /** Sets the tables whose changed keys are recorded in {@code slicerelay_change}. The default is none. */
        public Builder changeLog(String... tableNames) {
            loggedTables = Stream.of(tableNames).map(String::strip).distinct().toList();
            if (loggedTables.contains("")) {
                throw new ConfigurationException("the tables of the change log have an empty name: " + loggedTables);
            }
            return this;
        }

        /** Sets a file that gets one line for each applied delivery. The default is none. */
        public Builder deliveryLog(@Nullable Path file) {
            deliveryLog = file;
            return this;
        }

        /** Sets where large deliveries are spooled. The default is the SQLite file's directory, or {@code java.io.tmpdir}. */
        public Builder spoolDirectory(@Nullable Path directory) {
            spoolDirectory = directory;
            return this;
        }

        /**
         * Adds a listener, which runs on the office's thread after each durable commit and before its acknowledgement. No
         * delivery is applied while it runs. An exception from it is logged.
         */
        public Builder listener(Consumer<AppliedDelivery> listener) {
            listeners.add(listener);
            return this;
        }

        /**
         * Starts the office. It retries unreachable relays and an unavailable database in the background.
         *
         * @throws ConfigurationException if a setting is wrong, or the database belongs to another office
         */
        public Office start() {
            if (relays.isEmpty() || tokenFile == null || (database.isEmpty() && customDatabase == null)) {
                throw new ConfigurationException("an office requires relays, tokenFile and database");
            }
            if (spoolDirectory != null && !Files.isDirectory(spoolDirectory)) {
                throw new ConfigurationException("spool directory " + spoolDirectory + " does not exist");
            }
            if (customDatabase == null) {
                TemporaryFiles.registerFallback(getSpoolDirectory());
            }
            Office office = new Office(this, new OfficeCredentials(tokenFile, getSpoolDirectory(), proxy));
            office.thread.start();
            return office;
        }

        private Path getSpoolDirectory() {
            if (spoolDirectory != null) {
                return spoolDirectory;
            }
            return PostgresUrl.hasScheme(database)
                    ? Path.of(System.getProperty("java.io.tmpdir"))
                    : requireNonNull(Path.of(database).toAbsolutePath().getParent());
        }
    }
}
