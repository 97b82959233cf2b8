package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.SourceReader;
import dev.slicerelay.capture.catalog.CatalogState;
import dev.slicerelay.capture.horizon.FeedPoint;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.keys.KeyEvidence;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/** The {@link SourceReader} of the journal, which crosses each change of the catalog with a {@link ChangeStager}. */
final class PostgresReader implements SourceReader {
    private final PostgresFeedSource feed;
    private final ReadContext context;
    private FeedPoint point;
    private DeliveryPolicy policy;
    private JournalReader reader;

    private record ReadChanges(Changes rows, KeyEvidence keyEvidence) implements Changes {
        @Override
        public void emitChanges(ChangeSink sink) throws IOException {
            rows.emitChanges(sink);
        }

        @Override
        public KeyEvidence getKeyEvidence() {
            return keyEvidence;
        }
    }

    PostgresReader(PostgresFeedSource feed, ReadContext context, FeedPoint point) throws SQLException {
        this.feed = feed;
        this.context = context;
        this.point = point;
        policy = feed.readPolicy(point);
        reader = feed.enterState(point);
    }

    @Override
    public Position getPosition() {
        return point.horizon().position();
    }

    @Override
    public Definition getDefinition() {
        return point.definition();
    }

    @Override
    public DeliveryPolicy getPolicy() {
        return policy;
    }

    @Override
    public OptionalLong getPendingDefinitionId() {
        CatalogState pending = point.state().pending();
        return pending == null ? OptionalLong.empty() : OptionalLong.of(pending.definitionId());
    }

    @Override
    public OptionalLong readBatches(BatchConsumer consumer) throws SQLException, IOException {
        Horizon horizon = point.horizon();
        JournalPrefix prefix = feed.takePrefix(horizon);
        List<Horizon> horizons = prefix.horizons();
        if (horizons.isEmpty() || !horizons.getFirst().equals(horizon)) {
            throw new JournalGapException(horizon.position());
        }
        int batchCount = (int) horizons.stream()
                        .takeWhile(next -> next.catalogStateId() == horizon.catalogStateId())
                        .count()
                - 1;
        if (batchCount > 0) {
            feed.awaitStandbys();
        }
        reader.continuePrefix(feed.getConnection(), prefix, batchCount, batch -> {
            context.cancellationCheck().run();
            if (batch.reads().isEmpty()
                    && batch.horizon().getNumber() == point.horizon().getNumber() + 1) {
                feed.getOfficeRowTracker().trackBatch(feed.getConnection(), batch);
                consumer.acceptBatch(
                        batch.horizon().position(),
                        new ReadChanges(batch::emitChanges, KeyEvidence.forUpdates(batch.keyUpdates())));
                point = point.withHorizon(batch.horizon());
            }
        });
        return point.horizon().equals(horizons.getLast())
                ? OptionalLong.empty()
                : OptionalLong.of(readState(horizons.get(horizons.indexOf(point.horizon()) + 1))
                        .definitionId());
    }

    @Override
    public boolean readTransition(Definition next, long minHorizon, BitSet skippedTables, TransitionConsumer consumer)
            throws SQLException, IOException {
        Horizon start = point.horizon();
        List<Horizon> horizons = Horizons.readRange(feed.getConnection(), start.getNumber(), start.getNumber() + 1);
        if (horizons.size() < 2 || !horizons.getFirst().equals(start)) {
            throw new JournalGapException(start.position());
        }
        CatalogState nextState = readState(horizons.getLast());
        boolean mayEndAtNextHorizon =
                nextState.definitionId() == next.id() && horizons.getLast().getNumber() >= minHorizon;
        try (ChangeStager stager = new ChangeStager(context, point, next, skippedTables)) {
            if (mayEndAtNextHorizon) {
                stager.stageJournal(feed.getConnection(), horizons.getLast(), nextState);
            }
            boolean isComplete =
                    (mayEndAtNextHorizon && stager.isComplete()) || stager.completeChanges(feed.getConnection());
            FeedPoint end = stager.getEnd();
            feed.awaitStandbys();
            feed.getOfficeRowTracker()
                    .trackHorizons(
                            feed.getConnection(),
                            start.getNumber(),
                            end.horizon().getNumber());
            DeliveryPolicy endPolicy = feed.readPolicy(end);
            if (!isComplete) {
                return false;
            }
            try (KeyEvidence keyEvidence = KeyEvidenceReader.readEvidence(
                    feed.getConnection(), point, end, stager.getKeyUpdates(), context.spillDirectory())) {
                if (!consumer.offerBatch(
                        end.horizon().position(), endPolicy, new ReadChanges(stager::emitChanges, keyEvidence))) {
                    return false;
                }
            }
            point = end;
            policy = endPolicy;
            reader = feed.enterState(point);
            return true;
        }
    }

    private CatalogState readState(Horizon next) throws SQLException {
        return CatalogState.findState(feed.getConnection(), next.catalogStateId())
                .orElseThrow(() -> new JournalGapException(getPosition()));
    }
}
