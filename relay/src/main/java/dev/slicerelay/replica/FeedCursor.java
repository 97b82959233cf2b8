package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.Definitions;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.SourceReader;
import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances a loaded sink from horizon to horizon, and from one definition to the next. Owned by the capture thread.
 *
 * <p>A definition that changes the graph needs a {@link Preparation} before the batch that activates it. Usually that runs while
 * the definition is pending, between the batches of the active one. If the activation horizon arrives first, or the change
 * could not wait, the cursor is <em>blocked</em>: it runs the same preparation and applies no batch until that is complete.
 */
final class FeedCursor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedCursor.class);

    private enum State {
        FOLLOWING,
        BLOCKED,
        /** The journal has a gap, or a call to the sink has not returned. */
        INVALID
    }

    private final FeedSource source;
    private final ChangeSink sink;
    private final SourceReader reader;
    private final RestartLimit restartLimit;
    private final BiFunction<Definition, Boolean, Preparation> preparationFactory;
    private State state = State.FOLLOWING;
    /** The sink holds a checkpoint whose definition can no longer be compiled, so its first batch must change that. */
    private boolean lacksRules;

    private Optional<Definitions> lastDefinitions = Optional.empty();
    private @Nullable Preparation preparation;

    FeedCursor(
            FeedSource source,
            ChangeSink sink,
            SourceReader reader,
            boolean lacksRules,
            RestartLimit restartLimit,
            BiFunction<Definition, Boolean, Preparation> preparationFactory) {
        this.restartLimit = restartLimit;
        this.source = source;
        this.sink = sink;
        this.reader = reader;
        this.lacksRules = lacksRules;
        this.preparationFactory = preparationFactory;
    }

    long getHorizon() {
        return reader.getPosition().horizon();
    }

    /** Returns the horizon after which the journal is still to be read. */
    long getOldestNeededHorizon() {
        return preparation == null ? getHorizon() : Math.min(getHorizon(), preparation.getOldestNeededHorizon());
    }

    /** Returns true until an outdated checkpoint has had its first batch. Until then, its horizon may be of another history. */
    boolean lacksRules() {
        return lacksRules;
    }

    boolean needsRebuild() {
        return state == State.INVALID;
    }

    /** Returns true while {@link #advanceSink} must wait for {@link #continuePreparation}. */
    boolean isBlocked() {
        return state == State.BLOCKED;
    }

    /** Verifies that the source has the current horizon, and applies a bounded number of later ones. */
    void advanceSink() throws SQLException, IOException {
        try {
            if (lacksRules) {
                source.recordCatalog();
                var _ = switchDefinition(source.readDefinitions().active());
                return;
            }
            OptionalLong nextDefinitionId =
                    reader.readBatches((position, changes) -> applyBatch(position, changes.getKeyEvidence(), changes));
            if (nextDefinitionId.isPresent()) {
                crossCatalogChange(nextDefinitionId.getAsLong());
            }
        } catch (JournalGapException e) {
            LOG.info("Rebuilding, because {}", e.getMessage());
            state = State.INVALID;
        } catch (SQLException e) {
            // A change record cannot be corrected, whereas a copy succeeds once its row has been.
            if (Source.isDataError(e)) {
                state = State.INVALID;
            }
            throw e;
        } catch (UncheckedIOException e) {
            // A rebuild frees the store's disk space, and needs no temporary file.
            state = State.INVALID;
            throw e;
        }
    }

    /** A pause takes effect before the batch, and a resume after it, because the batch may correct what the pause withheld. */
    private void applyTransition(
            Position position, DeliveryPolicy policy, KeyEvidence keyEvidence, SourceReader.Changes changes)
            throws IOException {
        sink.applyPolicy(policy.withPausesOf(reader.getPolicy()));
        applyBatch(position, keyEvidence, changes);
        sink.applyPolicy(policy);
    }

    private void applyBatch(Position position, KeyEvidence keyEvidence, SourceReader.Changes changes)
            throws IOException {
        state = State.INVALID;
        sink.expectKeyChanges(keyEvidence);
        changes.emitChanges(sink);
        sink.commitBatch(position);
        state = State.FOLLOWING;
    }

    /** Only the current catalog can be compiled, so a cursor that lacks the next horizon's definition skips to the latest. */
    private void crossCatalogChange(long nextDefinitionId) throws SQLException, IOException {
        Definitions latest = source.readDefinitions();
        lastDefinitions = Optional.of(latest);
        Optional<Definition> next = latest.findDefinition(nextDefinitionId)
                .or(() -> new Definitions(
                                reader.getDefinition(), preparation == null ? null : preparation.getDefinition())
                        .findDefinition(nextDefinitionId));
        if (next.isEmpty() || (!switchDefinition(next.get()) && latest.active().id() != nextDefinitionId)) {
            var _ = switchDefinition(latest.active());
        }
    }

    /** Returns false if the source gave no batch under {@code next}. */
    private boolean switchDefinition(Definition next) throws SQLException, IOException {
        Definition current = reader.getDefinition();
        if (next.id() == current.id() && !lacksRules) {
            return reader.readTransition(next, 0, new BitSet(), (position, policy, changes) -> {
                if (!next.schema().equals(current.schema())) {
                    sink.updateIndexes(next);
                }
                applyTransition(position, policy, changes.getKeyEvidence(), changes);
                return true;
            });
        }
        if (!sink.canPrepare(next)) {
            LOG.info("Rebuilding, because the store cannot follow a change of the rules or the schema");
            state = State.INVALID;
            return true;
        }
        Preparation prepared = requirePreparation(next);
        if (!prepared.isReady()) {
            state = State.BLOCKED;
            return true;
        }
        BitSet loadedTables = prepared.getCurrentTables();
        return reader.readTransition(
                next, prepared.getMinActivationHorizon(), loadedTables, (position, policy, changes) -> {
                    prepared.readLastChanges(position);
                    if (!prepared.getCurrentTables().equals(loadedTables)) {
                        // The next attempt copies the table that the journal does not explain.
                        return false;
                    }
                    LOG.info("Switching to the changed rules or schema at horizon {}", position.horizon());
                    preparation = null;
                    lacksRules = false;
                    try (prepared) {
                        applyTransition(position, policy, changes.getKeyEvidence(), _ -> {
                            sink.changeDefinition(next);
                            prepared.emitChanges();
                            changes.emitChanges(sink);
                        });
                    }
                    return true;
                });
    }

    /** Does a bounded part of the preparation that is due. Returns whether more can be done at once. */
    boolean continuePreparation() throws SQLException {
        if (!isBlocked()) {
            followPendingDefinition();
        }
        Preparation current = preparation;
        if (current == null) {
            return false;
        }
        boolean wasBlocked = isBlocked();
        state = State.INVALID;
        Preparation.Outcome outcome = current.runStep(reader.getPosition());
        state = State.FOLLOWING;
        if (outcome == Preparation.Outcome.FAILED) {
            // The next step finds out whether its definition is still due.
            abandonPreparation();
            return false;
        }
        if (wasBlocked && !current.isReady()) {
            state = State.BLOCKED;
            sink.reportBlocked("preparing the changed rules or schema: " + current.formatProgress());
        } else if (!wasBlocked) {
            current.negotiateActivation();
        }
        return outcome == Preparation.Outcome.RUNNABLE;
    }

    private void followPendingDefinition() throws SQLException {
        OptionalLong pendingId = reader.getPendingDefinitionId();
        if (pendingId.isEmpty() || !isPreparing(pendingId.getAsLong())) {
            abandonPreparation();
            if (pendingId.isPresent()) {
                Optional<Definition> known =
                        lastDefinitions.flatMap(last -> last.findDefinition(pendingId.getAsLong()));
                (known.isPresent() ? known : source.readDefinitions().findDefinition(pendingId.getAsLong()))
                        .ifPresent(this::requirePreparation);
            } else {
                restartLimit.resetCount();
            }
        }
    }

    private boolean isPreparing(long definitionId) {
        return preparation != null && preparation.getDefinition().id() == definitionId;
    }

    private Preparation requirePreparation(Definition definition) {
        if (!isPreparing(definition.id())) {
            abandonPreparation();
            state = State.INVALID;
            preparation = preparationFactory.apply(definition, restartLimit.recordStart(definition.id()));
            state = State.FOLLOWING;
        }
        return requireNonNull(preparation);
    }

    private void abandonPreparation() {
        if (preparation != null) {
            state = State.INVALID;
            close();
            sink.abandonPreparation();
            state = State.FOLLOWING;
        }
    }

    /** Cancels the preparation's background work. It makes no call to the sink. */
    @Override
    public void close() {
        try (Preparation _ = preparation) {
            preparation = null;
        }
    }
}
