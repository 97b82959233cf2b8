package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.TableLoad;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a sink ready to switch to one definition, and decides with the other relays when to activate it. Owned by the capture
 * thread, whose every step is short: the source is read in the background.
 *
 * <p>New tables are copied, and loaded into the sink as they were at the horizon of the copy. Their later changes are staged, and
 * become part of the activating batch. No office sees these tables before that batch, so they need not match the others until then.
 */
final class Preparation implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Preparation.class);
    private static final long STEP_NANOS = Duration.ofMillis(80).toNanos();
    private static final int MAX_BUILD_STEP_COUNT = 4;
    private static final long STAGING_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
    /** A prepared relay waits for the others this long, or as long as its own preparation took. */
    private static final long MIN_ACTIVATION_TIMEOUT_NANOS =
            Duration.ofSeconds(10).toNanos();

    enum Outcome {
        /** The next step has work to do. */
        RUNNABLE,
        WAITING,
        /** The copy has failed, and the delay before another attempt has passed. */
        FAILED
    }

    /** The phases in their order. Only {@code COPYING} may lead to {@code COPY_FAILED}, which is final. */
    private enum Phase {
        COPYING,
        LOADING,
        BUILDING,
        PREPARED,
        COPY_FAILED
    }

    @FunctionalInterface
    private interface SourceTask {
        void readSource() throws SQLException, IOException;
    }

    private final FeedSource source;
    private final ChangeSink sink;
    private final LongSupplier nanoClock;
    private final Executor background;
    private final Definition definition;
    private final boolean isOverdue;
    private final long startNanos;
    private final LongAdder copiedRowCount = new LongAdder();
    private volatile boolean isClosed;
    /** Owned by {@link #task} while that runs. Null during the copy, and if the definition has no table to load. */
    private volatile @Nullable TableLoad load;
    /** The last background task, with the message of its failure. */
    private CompletableFuture<Optional<String>> task = CompletableFuture.completedFuture(Optional.empty());

    private Phase phase;
    private long phaseStartNanos;
    private long loadedRowCount;
    private double builtFraction;
    private long oldestNeededHorizon = Long.MAX_VALUE;
    private long nextStagingNanos;
    private long nextReportNanos;

    /** If {@code isOverdue}, the definition is activated at once, and its first batch does all the work, which DDL cannot restart. */
    Preparation(
            FeedSource source,
            ChangeSink sink,
            LongSupplier nanoClock,
            Executor background,
            Definition definition,
            boolean isOverdue) {
        this.isOverdue = isOverdue;
        this.source = source;
        this.sink = sink;
        this.nanoClock = nanoClock;
        this.background = background;
        this.definition = definition;
        startNanos = nanoClock.getAsLong();
        phaseStartNanos = startNanos;
        nextStagingNanos = startNanos;
        nextReportNanos = startNanos;
        // A sink that cannot prepare is rebuilt after the activation, and gains nothing from delaying it.
        boolean hasWork = !isOverdue && sink.canPrepare(definition) && sink.needsPreparation(definition);
        BitSet tables = hasWork ? sink.prepareDefinition(definition) : new BitSet();
        if (tables.isEmpty()) {
            phase = hasWork ? Phase.BUILDING : Phase.PREPARED;
        } else {
            phase = Phase.COPYING;
            startTask(() -> {
                countCopiedRows(0);
                load = source.copyTables(definition, tables, this::countCopiedRows);
            });
        }
    }

    Definition getDefinition() {
        return definition;
    }

    long getOldestNeededHorizon() {
        return oldestNeededHorizon;
    }

    /** Returns whether the definition can be activated now. The methods that use the loaded tables require that. */
    boolean isReady() {
        return phase == Phase.PREPARED && task.isDone();
    }

    /** Returns the loaded tables that {@link #emitChanges} brings up to date. */
    BitSet getCurrentTables() {
        TableLoad current = load;
        return current == null ? new BitSet() : current.getCurrentTables();
    }

    long getMinActivationHorizon() {
        TableLoad current = load;
        return current == null ? 0 : current.getPosition().horizon();
    }

    void readLastChanges(Position activation) throws SQLException, IOException {
        if (lacksChanges(activation)) {
            requireNonNull(load).readChanges(activation);
        }
        if (!getCurrentTables().isEmpty() && !requireNonNull(load).getPosition().equals(activation)) {
            // The source was restored to a horizon between the sink's and the copy's.
            throw new JournalGapException(requireNonNull(load).getPosition());
        }
    }

    void emitChanges() {
        TableLoad current = load;
        if (current != null) {
            current.emitChanges(sink);
        }
    }

    /** {@code position} is that of the sink, between two batches. */
    Outcome runStep(Position position) {
        Phase next = switch (phase) {
            case COPYING -> !task.isDone() ? Phase.COPYING : task.join().isEmpty() ? Phase.LOADING : Phase.COPY_FAILED;
            case LOADING -> loadRows() ? Phase.BUILDING : Phase.LOADING;
            case BUILDING -> buildGraph() ? Phase.PREPARED : Phase.BUILDING;
            case PREPARED, COPY_FAILED -> phase;
        };
        if (next != phase) {
            phase = next;
            phaseStartNanos = nanoClock.getAsLong();
            if (next == Phase.PREPARED) {
                LOG.info(
                        "Prepared the changed rules or schema in {} ms, with {} copied rows",
                        TimeUnit.NANOSECONDS.toMillis(phaseStartNanos - startNanos),
                        copiedRowCount);
            }
        }
        stageChanges(position);
        return switch (phase) {
            case LOADING, BUILDING -> Outcome.RUNNABLE;
            case COPYING, PREPARED -> Outcome.WAITING;
            case COPY_FAILED ->
                nanoClock.getAsLong() - phaseStartNanos >= RETRY_DELAY_NANOS ? Outcome.FAILED : Outcome.WAITING;
        };
    }

    /** Returns true after the last block. */
    private boolean loadRows() {
        long deadlineNanos = nanoClock.getAsLong() + STEP_NANOS;
        int rowCount;
        do {
            rowCount = requireNonNull(load).emitBlock(sink);
            loadedRowCount += rowCount;
        } while (rowCount > 0 && nanoClock.getAsLong() - deadlineNanos < 0);
        return rowCount == 0;
    }

    /** Returns true after the last step. */
    private boolean buildGraph() {
        long deadlineNanos = nanoClock.getAsLong() + STEP_NANOS;
        int stepCount = 0;
        do {
            builtFraction = sink.advancePreparation();
        } while (builtFraction < 1 && ++stepCount < MAX_BUILD_STEP_COUNT && nanoClock.getAsLong() - deadlineNanos < 0);
        return builtFraction >= 1;
    }

    /** Keeps the part of the journal short that the activating batch must read. A failed read is repeated by the next one. */
    private void stageChanges(Position position) {
        if (phase == Phase.COPYING || !task.isDone()) {
            oldestNeededHorizon = Math.min(oldestNeededHorizon, position.horizon());
            return;
        }
        oldestNeededHorizon = getCurrentTables().isEmpty() ? Long.MAX_VALUE : getMinActivationHorizon();
        if (lacksChanges(position) && nanoClock.getAsLong() - nextStagingNanos >= 0) {
            nextStagingNanos = nanoClock.getAsLong() + STAGING_INTERVAL_NANOS;
            startTask(() -> requireNonNull(load).readChanges(position));
        }
    }

    private boolean lacksChanges(Position position) {
        return !getCurrentTables().isEmpty() && getMinActivationHorizon() < position.horizon();
    }

    /** Reports the progress, and activates the pending definition once all relays are prepared or the timeout has passed. */
    void negotiateActivation() throws SQLException {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - nextReportNanos < 0) {
            return;
        }
        nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
        boolean isPrepared = phase == Phase.PREPARED;
        String progress = formatProgress()
                + (sink.isPausedForDroppedKey()
                        ? "; deliveries wait for the switch at the offices to which a dropped foreign key would bring rows"
                        : "");
        FeedSource.Peers peers = source.reportPreparation(definition.id(), isPrepared, progress);
        long timeoutNanos = Math.max(MIN_ACTIVATION_TIMEOUT_NANOS, phaseStartNanos - startNanos);
        if (isPrepared
                && (isOverdue || peers == FeedSource.Peers.PREPARED || nowNanos - phaseStartNanos >= timeoutNanos)) {
            source.activateDefinition(definition.id());
        }
    }

    String formatProgress() {
        return switch (phase) {
            case COPYING -> "copying new tables, " + copiedRowCount + " rows so far";
            case LOADING -> "loading new tables, " + loadedRowCount + " of " + copiedRowCount + " rows";
            case BUILDING -> "computing slices, " + (int) (100 * builtFraction) + "%";
            case PREPARED -> "prepared";
            case COPY_FAILED ->
                "retrying the copy of new tables, because " + task.join().orElseThrow();
        };
    }

    private void countCopiedRows(long rowCount) {
        if (isClosed) {
            throw new CancellationException("the preparation of definition " + definition.id() + " was abandoned");
        }
        copiedRowCount.add(rowCount);
    }

    private void startTask(SourceTask work) {
        task = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        work.readSource();
                        return Optional.empty();
                    } catch (SQLException
                            | IOException
                            | UncheckedIOException
                            | IllegalStateException
                            | ConfigurationException e) {
                        if (!isClosed) {
                            LOG.info(
                                    "Reading the tables of the changed rules failed and will be retried: {}",
                                    e.getMessage());
                        }
                        return Optional.of(String.valueOf(e.getMessage()));
                    }
                },
                background);
    }

    /** Frees the staged rows once the background task has ended. */
    @Override
    public void close() {
        isClosed = true;
        var _ = task.whenComplete((_, _) -> {
            TableLoad current = load;
            if (current != null) {
                current.close();
            }
        });
    }
}
