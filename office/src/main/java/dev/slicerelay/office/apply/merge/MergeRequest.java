package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.changelog.LoggedChange;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A complete delivery to merge.
 *
 * @param schema the local schema, which includes retired tables
 * @param nextState returns the state to commit, given the number of inserted minus deleted rows
 * @param cachedCatalogs returns the catalog of a schema version, or null if it must be read
 * @param pollWrites polls the write monitor
 * @param createSchema for a first load, creates and stores {@code schema} in the open SQL transaction; otherwise null
 * @param loggedChanges the entries to add to the change log
 */
public record MergeRequest(
        Schema schema,
        PendingChanges pending,
        Iterable<Message.Chunk> chunks,
        StateTables.StoredState previousState,
        LongFunction<StateTables.StoredState> nextState,
        LongFunction<@Nullable LocalCatalog> cachedCatalogs,
        SqlAction pollWrites,
        @Nullable SqlAction createSchema,
        List<LoggedChange> loggedChanges,
        RemainderWriter remainderWriter) {}
