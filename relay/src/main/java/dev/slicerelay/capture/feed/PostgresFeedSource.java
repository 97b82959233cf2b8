package dev.slicerelay.capture.feed;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.Definitions;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.History;
import dev.slicerelay.capture.Poll;
import dev.slicerelay.capture.SourceReader;
import dev.slicerelay.capture.TableLoad;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.horizon.Activation;
import dev.slicerelay.capture.horizon.CatalogRecorder;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.control.KnownPolicy;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.CaptureConnections;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import dev.slicerelay.source.SynchronousStandbys;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link FeedSource} of one relay: its connection, its lease and its share of the journal's maintenance. */
public final class PostgresFeedSource implements FeedSource, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresFeedSource.class);
    /** The minimum age of the latest horizon before a poll appends another, whatever the number of relays. */
    private static final Duration HORIZON_INTERVAL = Duration.ofMillis(15);
    /** Short, so that the feed reports what it waits for and notices when it is closed. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

    private static final long VACUUM_POLL_MILLIS = 2_000;
    private static final long CURRENCY_POLL_MILLIS = 1_000;
    private static final long FORMAT_POLL_MILLIS = 500;

    private final Source source;
    private final Options options;
    private final JournalLease lease;
    private final JournalMaintainer maintainer;
    private final FullVacuums vacuums = new FullVacuums();
    private final TriggerUpgrader triggerUpgrader;
    private final RetryLimit retryLimit = new RetryLimit(RETRY_TIMEOUT, this::requireOpen);
    private volatile boolean isClosed;
    private volatile @Nullable Connection connection;

    // Owned by the background thread.
    private final ReadContext backgroundContext;

    // Owned by the capture thread.
    private final ReadContext context;
    private final OfficeRowTracker officeRowTracker;
    private final ControlGuard controlGuard;
    private final Format6RulesGuard format6RulesGuard;
    private Position checkpointPosition = Position.NONE;
    private @Nullable SourceReader lastReader;
    private String coveredSnapshot = "";
    private boolean requiresStandbys;
    private Duration clockPeriod = Duration.ZERO;
    private @Nullable JournalPrefix prefetchedPrefix;
    private CatalogRecorder.@Nullable CompiledCatalog compiledCatalog;

    /**
     * The settings of a feed.
     *
     * @param readerName identifies the relay's lease on the journal, and should be the same after a restart
     * @param journalRetention how long the journal keeps records for this relay after it stops
     * @param spillDirectory holds the temporary files of batches that exceed the memory limit
     * @param rulesFile see {@link Format6RulesGuard}
     */
    public record Options(
            String readerName,
            Duration journalRetention,
            Path spillDirectory,
            @Nullable Path rulesFile,
            KnownPolicy knownPolicy) {}

    /** {@code lockWaitListener} is told, on the capture thread, about a table lock for which that thread keeps waiting. */
    public PostgresFeedSource(
            Source source,
            Options options,
            OfficeRowTracker officeRowTracker,
            Consumer<SQLException> lockWaitListener) {
        this.source = source;
        this.options = options;
        this.officeRowTracker = officeRowTracker;
        controlGuard = new ControlGuard(source, options.knownPolicy());
        format6RulesGuard = new Format6RulesGuard(source, options.rulesFile());
        lease = new JournalLease(options.readerName(), options.journalRetention());
        maintainer = new JournalMaintainer(source, lease, options.journalRetention());
        triggerUpgrader = new TriggerUpgrader(source);
        context = new ReadContext(
                source,
                options.spillDirectory(),
                vacuums,
                new CopyPreemptions(retryLimit, lease::beginCopy, lockWaitListener),
                this::recordProgress);
        backgroundContext = new ReadContext(
                source,
                options.spillDirectory(),
                vacuums,
                new CopyPreemptions(retryLimit, () -> {}, _ -> {}),
                this::requireOpen);
    }

    public void startMaintenance() {
        maintainer.start();
        maintainer.scheduleTask(vacuums::observeVacuums, VACUUM_POLL_MILLIS);
        maintainer.scheduleTask(new CurrencyWatcher(source)::checkCurrency, CURRENCY_POLL_MILLIS);
        maintainer.scheduleTask(source::refreshFormat, FORMAT_POLL_MILLIS);
        triggerUpgrader.start();
    }

    @Override
    public void connect() throws SQLException {
        lease.abortCopy();
        coveredSnapshot = "";
        prefetchedPrefix = null;
        requiresStandbys = true;
        abortConnection();
        connection = CaptureConnections.openConnection(
                source, Sql.getResource(PostgresFeedSource.class, "feed-settings.sql"));
        requireOpen();
        Installation.readRules(getConnection());
        source.refreshFormat(getConnection());
        Installation.requireSameOrigin(getConnection());
        checkRules();
        Horizons.verifyJournal(getConnection());
    }

    /** On a busy source, the same round trip reads the batches after {@code horizon}. An idle one is spared that query. */
    @Override
    public Poll pollSource(long horizon, boolean isBusy) throws SQLException {
        try (StatementPipeline pipeline = new StatementPipeline(getConnection())) {
            Horizons.addPoll(pipeline, coveredSnapshot, HORIZON_INTERVAL, clockPeriod);
            if (isBusy) {
                JournalPrefix.addStatements(pipeline, horizon);
            }
            pipeline.addStatements(SynchronousStandbys.QUERY_REQUIRED);
            Poll poll = Horizons.readPoll(pipeline);
            prefetchedPrefix = isBusy ? JournalPrefix.readResults(pipeline) : null;
            requiresStandbys = pipeline.readRows(row -> row.getBoolean(1)).getFirst();
            coveredSnapshot = poll.isCovered() ? poll.snapshot() : "";
            return poll;
        }
    }

    @Override
    public void recordCatalog() throws SQLException {
        triggerUpgrader.requestCheck();
        CatalogRecorder.recordCatalog(
                source,
                retryLimit,
                tables -> {
                    if (!tables.isEmpty()) {
                        maintainer.submitTask(
                                _ -> CatalogRecorder.dropTriggers(source, new RetryLimit(RETRY_TIMEOUT), tables));
                    }
                },
                compiled -> {
                    compiledCatalog = compiled;
                    context.preemptions().setCompiledCatalog(compiled);
                });
    }

    @Override
    public Definitions readDefinitions() throws SQLException {
        checkRules();
        return compiledCatalog != null && compiledCatalog.isCurrent(getConnection())
                ? compiledCatalog.definitions()
                : Installation.readDefinitions(source);
    }

    @Override
    public History readHistory() throws SQLException {
        return Installation.readHistory(getConnection());
    }

    @Override
    public Optional<SourceReader> resumeReader(Position position, Definition definition) throws SQLException {
        checkpointPosition = position;
        Optional<Horizon> horizon = Horizons.findHorizon(getConnection(), position);
        if (horizon.isEmpty()) {
            return Optional.empty();
        }
        Optional<CatalogState> found = CatalogState.findState(
                        getConnection(), horizon.get().catalogStateId())
                .filter(state -> state.definitionId() == definition.id());
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(createReader(new FeedPoint(horizon.get(), definition, found.get())));
    }

    @Override
    public SourceReader copySource(ChangeSink sink) throws SQLException {
        Installation.recordLostLineages(
                getConnection(),
                List.of(checkpointPosition, lastReader == null ? Position.NONE : lastReader.getPosition()));
        // The rebuild ends the lease of these records.
        officeRowTracker.trackHorizons(getConnection(), 0, Long.MAX_VALUE);
        lease.beginRebuild(getConnection());
        long startNanos = System.nanoTime();
        LongAdder rowCount = new LongAdder();
        record Load(FeedPoint point, Set<LeafRelation> omittedRelations) {}
        Load load = context.preemptions().runPinned(source, Optional.empty(), pinned -> {
            awaitStandbys();
            FeedPoint point = pinned.getPoint();
            return new Load(
                    point,
                    new TableCopier(source, pinned)
                            .copyTables(
                                    point.listTables(),
                                    // Adding a large relation in a batch would be slower than another load.
                                    TableCopier.PAGES_PER_RANGE,
                                    () -> beginRebuild(sink, point),
                                    (table, partition, images) -> {
                                        recordProgress();
                                        rowCount.add(images.size());
                                        sink.loadRows(table, partition, images);
                                    }));
        });
        context.preemptions().resetWaitLimit();
        LOG.info("Copied {} rows in {} ms", rowCount, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        FeedPoint end = load.omittedRelations.isEmpty()
                ? load.point
                : copyOmittedRelations(sink, load.point, load.omittedRelations);
        officeRowTracker.trackHorizons(getConnection(), 0, end.horizon().getNumber());
        return createReader(end);
    }

    private static void beginRebuild(ChangeSink sink, FeedPoint point) {
        LOG.info(
                "Copying {} tables at horizon {}",
                point.state().tables().size(),
                point.horizon().getNumber());
        sink.beginRebuild(point.definition());
    }

    /** Writes the batch that adds {@code relations} to the load at {@code start}, and returns its end. The lock that kept them out of the load often belongs to a migration, so the batch may change the definition. */
    private FeedPoint copyOmittedRelations(ChangeSink sink, FeedPoint start, Set<LeafRelation> relations)
            throws SQLException {
        sink.finishPartialLoad(start.horizon().position());
        for (Definition next = readDefinitions().active();
                sink.canPrepare(next);
                next = readDefinitions().active()) {
            SchemaDiff diff = SchemaDiff.between(start.definition().schema(), next.schema());
            try (ChangeStager stager = new ChangeStager(context, start, next, new BitSet())) {
                stager.requireCopies(relations.stream()
                        .map(relation ->
                                new LeafRelation(diff.getNextIndex(relation.table()), relation.rootId(), relation.id()))
                        .filter(relation -> relation.table() != SchemaDiff.ABSENT)
                        .toList());
                if (stager.completeChanges(getConnection())) {
                    awaitStandbys();
                    if (next.id() != start.definition().id()
                            || !next.schema().equals(start.definition().schema())) {
                        sink.changeDefinition(next);
                    }
                    stager.emitChanges(sink);
                    return stager.getEnd();
                }
            }
        }
        throw Retries.createConflict("the offices table changed during the copy");
    }

    @Override
    public TableLoad copyTables(Definition definition, BitSet tables, LongConsumer progress) throws SQLException {
        return PostgresTableLoad.copyTables(backgroundContext, definition, tables, progress);
    }

    @Override
    public Peers reportPreparation(long definitionId, boolean isPrepared, String progress) throws SQLException {
        return Activation.reportPreparation(getConnection(), options.readerName(), definitionId, isPrepared, progress);
    }

    @Override
    public void activateDefinition(long definitionId) throws SQLException {
        Activation.activateDefinition(getConnection(), definitionId);
    }

    @Override
    public void activateUnattendedDefinition() throws SQLException {
        Activation.activateUnattendedDefinition(getConnection(), options.readerName());
    }

    @Override
    public void leaseJournal(long durableHorizon, long readHorizon) {
        lease.setDurableHorizon(durableHorizon);
        lease.setReadHorizon(readHorizon);
    }

    @Override
    public void setBlocked(boolean isBlocked) {
        maintainer.setBlocked(isBlocked);
    }

    /** Returns the reader of the batches after {@code point}, whose catalog state the feed has reached. */
    JournalReader enterState(FeedPoint point) {
        triggerUpgrader.setState(point.state());
        clockPeriod = point.definition().computeClockPeriod();
        return new JournalReader(source, RecordDecoder.forState(point), options.spillDirectory());
    }

    /** Must follow the read of a horizon, and precede its delivery. */
    void awaitStandbys() throws SQLException {
        if (requiresStandbys) {
            SynchronousStandbys.awaitStandbys(getConnection());
        }
    }

    private void checkRules() throws SQLException {
        controlGuard.checkRules(getConnection());
        format6RulesGuard.checkRules(getConnection());
    }

    /** Returns the policy to follow at {@code point}. */
    DeliveryPolicy readPolicy(FeedPoint point) throws SQLException {
        return controlGuard.addKnownPauses(point.state().policy());
    }

    OfficeRowTracker getOfficeRowTracker() {
        return officeRowTracker;
    }

    Connection getConnection() {
        return requireNonNull(connection);
    }

    /** Returns the prefix of the last poll if it has not been used, and otherwise reads the one from {@code horizon}. */
    JournalPrefix takePrefix(Horizon horizon) throws SQLException {
        JournalPrefix prefix = prefetchedPrefix;
        prefetchedPrefix = null;
        return prefix != null && prefix.horizons().indexOf(horizon) == 0
                ? prefix
                : JournalPrefix.queryPrefix(getConnection(), horizon.getNumber());
    }

    private SourceReader createReader(FeedPoint point) throws SQLException {
        lastReader = new PostgresReader(this, context, point);
        return lastReader;
    }

    private void recordProgress() {
        requireOpen();
        lease.recordProgress();
    }

    private void requireOpen() {
        if (isClosed) {
            throw new CancellationException("the change feed is closed");
        }
    }

    private void abortConnection() throws SQLException {
        Connection current = connection;
        if (current != null) {
            current.abort(Runnable::run);
        }
    }

    /** Makes the calls in progress fail soon. Any thread may call it, repeatedly. */
    @Override
    public void close() {
        isClosed = true;
        triggerUpgrader.close();
        maintainer.close();
        try {
            abortConnection();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot abort the connection to the source", e);
        }
    }
}
