package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Source;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the {@link FeedCursor} of a sink, at its checkpoint or after a copy of all tables. Owned by the capture thread. */
final class FeedCursorFactory {
    private static final Logger LOG = LoggerFactory.getLogger(FeedCursorFactory.class);

    private final Source source;
    private final ChangeSink sink;
    private final Path spillDirectory;
    private final CopyPreemptions preemptions;
    private final Runnable cancellationCheck;

    /** Creates a factory whose {@code cancellationCheck} throws {@link CancellationException} once the feed is closed. */
    FeedCursorFactory(
            Source source,
            ChangeSink sink,
            Path spillDirectory,
            CopyPreemptions preemptions,
            Runnable cancellationCheck) {
        this.source = source;
        this.sink = sink;
        this.spillDirectory = spillDirectory;
        this.preemptions = preemptions;
        this.cancellationCheck = cancellationCheck;
    }

    /** Returns a cursor for a sink at {@code position}, if the journal continues from there under the same definition. */
    Optional<FeedCursor> resumeSink(Connection connection, Position position, long definitionId) throws SQLException {
        Definition definition = Installation.readDefinition(source);
        Installation.requireSameOrigin(connection);
        Optional<Horizon> horizon = Horizons.findHorizon(connection, position);
        if (horizon.isEmpty() || definition.id() != definitionId) {
            return Optional.empty();
        }
        Optional<FeedCursor> cursor = CatalogState.findState(
                        connection, horizon.get().catalogStateId())
                .filter(state -> state.definitionId() == definitionId)
                .map(state -> createCursor(definition, horizon.get(), state));
        cursor.ifPresent(_ -> sink.updateIndexes(definition));
        return cursor;
    }

    /** Replaces the sink's content with a copy of all tables at a new horizon. */
    FeedCursor rebuildSink() throws SQLException {
        long startNanos = System.nanoTime();
        LongAdder rowCount = new LongAdder();
        FeedCursor cursor = preemptions.runCopy(source, pinned -> {
            CatalogState state = pinned.getCatalogState();
            TableCopier copier = new TableCopier(source, pinned);
            for (int table = 0; table < state.tables().size(); table++) {
                copier.addRelations(table, state.tables().get(table).leaves().keySet());
            }
            LOG.info(
                    "Copying {} tables at horizon {}",
                    state.tables().size(),
                    pinned.getHorizon().getNumber());
            sink.beginRebuild(pinned.getDefinition());
            copier.copyInParallel((table, images) -> {
                cancellationCheck.run();
                rowCount.add(images.size());
                sink.loadRows(table, images);
            });
            return createCursor(pinned.getDefinition(), pinned.getHorizon(), state);
        });
        LOG.info("Copied {} rows in {} ms", rowCount, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        cursor.commitRebuild();
        return cursor;
    }

    private FeedCursor createCursor(Definition definition, Horizon horizon, CatalogState state) {
        return new FeedCursor(source, sink, spillDirectory, preemptions, cancellationCheck, definition, horizon, state);
    }
}
