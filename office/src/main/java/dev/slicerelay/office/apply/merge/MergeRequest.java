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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A delivery to merge. Its chunks may still be arriving.
 *
 * @param schema the local schema, which includes retired tables
 * @param pending returns the exceptions, as of the last {@code migrate}
 * @param nextState returns the state to commit, given the number of inserted minus deleted rows
 * @param cachedCatalogs returns the catalog of a schema version, or null if it must be read
 * @param pollWrites polls the write monitor
 * @param migrate null unless the schema changes; migrates to {@code schema} in the open SQL transaction, which will be rolled back
 * @param loggedChanges the entries to add to the change log
 */
public record MergeRequest(
        @Nullable Schema storedSchema,
        Schema schema,
        Supplier<PendingChanges> pending,
        Iterable<Message.Chunk> chunks,
        StateTables.StoredState previousState,
        LongFunction<StateTables.StoredState> nextState,
        LongFunction<@Nullable LocalCatalog> cachedCatalogs,
        SqlAction pollWrites,
        @Nullable SqlAction migrate,
        List<LoggedChange> loggedChanges,
        RemainderWriter remainderWriter) {}
