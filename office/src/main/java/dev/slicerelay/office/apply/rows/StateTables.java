package dev.slicerelay.office.apply.rows;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.ExceptionEntry.State;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.SchemaCodec;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The office's own tables: its identity, position, schema and exceptions. The caller provides the transaction. */
public final class StateTables {
    private static final Logger LOG = LoggerFactory.getLogger(StateTables.class);
    private static final int FORMAT_VERSION = 3;
    private static final String PUT_EXCEPTION = SqlText.loadResource("put-exception");
    private static final String SELECT_CHANGE =
            "SELECT id, table_index, row_key, %s, NULL, state, reason, blocker, definite, length(image) FROM _slicerelay_exception";

    /** A scan reads each larger image with a query of its own. */
    private static final int MAX_SCANNED_IMAGE_BYTES = 4096;

    private final Dialect dialect;
    private final SqlSession session;
    private final boolean escapesText;
    private long exceptionWriteCount;

    /** The state row. {@code commitCount} shows whether a commit with an unknown outcome took effect. */
    public record StoredState(Position position, long rowCount, long commitCount) {}

    public StateTables(Dialect dialect) throws SQLException {
        this.dialect = dialect;
        session = dialect.getSession();
        escapesText = !dialect.getSchemaStatements().hasUnicodeEncoding();
    }

    /** Creates the tables, or checks that they belong to this office and upgrades them. */
    public void claimDatabase(String officeId, String sourceId) throws SQLException {
        if (!dialect.getSchemaStatements().hasStateTable()) {
            session.executeScript("state-tables");
            createLocalValueTable();
            session.executeScript("migration-tables");
            session.executeScript("freshness-table");
            new OverwrittenValues(dialect).createTable();
            session.executeUpdate(
                    "INSERT INTO _slicerelay_state (id, format_version, office_id, source_id) VALUES (1, ?, ?, ?)",
                    FORMAT_VERSION,
                    officeId,
                    sourceId);
        }
        long version = session.queryLong("SELECT max(format_version) FROM _slicerelay_state");
        if (version < 1 || version > FORMAT_VERSION) {
            throw new ConfigurationException("the office database has format version " + version
                    + ", but this program supports version " + FORMAT_VERSION + "; upgrade slicerelay");
        }
        String owner = session.queryList("SELECT office_id FROM _slicerelay_state", result -> result.getString(1))
                .getFirst();
        if (!owner.equals(officeId)) {
            throw new ConfigurationException(
                    "the database belongs to office " + owner + ", but the token is for office " + officeId
                            + "; use that office's own database, or an empty one");
        }
        if (version < FORMAT_VERSION) {
            upgradeFormat(version);
        }
        String reset =
                "UPDATE _slicerelay_state SET source_id = ?, epoch = 0, horizon = 0, created_micros = 0 WHERE source_id <> ?";
        if (session.executeUpdate(reset, sourceId, sourceId) > 0) {
            session.executeSql("UPDATE _slicerelay_freshness SET current_at = NULL");
            LOG.info("The token is from another installation at the source, so the office's rows will be reconciled");
        }
    }

    private void upgradeFormat(long version) throws SQLException {
        if (version == 1) {
            createLocalValueTable();
            session.executeScript("migration-tables");
            session.executeScript("freshness-table");
        }
        new OverwrittenValues(dialect).createTable();
        dialect.getAmountStorage().upgradeValues(readLocalSchema());
        session.executeUpdate("UPDATE _slicerelay_state SET format_version = ?", FORMAT_VERSION);
    }

    private void createLocalValueTable() throws SQLException {
        session.executeSql(SqlText.loadResource("local-value-table")
                .replace("%s", dialect.getLocalValueSyntax().getSavedType()));
    }

    public StoredState readState() throws SQLException {
        return session.queryList(
                        "SELECT epoch, horizon, created_micros, row_count, commit_count FROM _slicerelay_state",
                        result -> new StoredState(
                                new Position(result.getLong(1), result.getLong(2), result.getLong(3)),
                                result.getLong(4),
                                result.getLong(5)))
                .getFirst();
    }

    /** Replaces {@code previous}, and fails if the database has another state, as after a restore into the open file. */
    public void writeState(StoredState previous, StoredState next) throws SQLException {
        Position position = next.position();
        int count = session.executeUpdate(
                "UPDATE _slicerelay_state SET epoch = ?, horizon = ?, created_micros = ?, row_count = ?, commit_count = ? WHERE id = 1 AND commit_count = ?",
                position.epoch(),
                position.horizon(),
                position.createdMicros(),
                next.rowCount(),
                next.commitCount(),
                previous.commitCount());
        if (count != 1) {
            throw new OfficeDatabaseException("another program has changed the table _slicerelay_state");
        }
    }

    /** Returns whether the stored time differed. */
    public boolean writeFreshness(Instant time) throws SQLException {
        String literal = "'" + time.truncatedTo(ChronoUnit.SECONDS) + "'";
        try (Statement statement = session.getConnection().createStatement()) {
            return statement.executeUpdate("UPDATE _slicerelay_freshness SET current_at = " + literal
                            + " WHERE current_at IS DISTINCT FROM " + literal)
                    > 0;
        }
    }

    @Nullable
    public Schema readSchema() throws SQLException {
        return session
                .queryList(
                        "SELECT definition FROM _slicerelay_schema",
                        result -> SchemaCodec.decodeSchema(result.getBytes(1)))
                .stream()
                .findFirst()
                .orElse(null);
    }

    /** Returns the stored schema followed by the retired tables. It has no table before the first delivery. */
    public Schema readLocalSchema() throws SQLException {
        List<Schema> schemas = session.queryList(
                "SELECT coalesce(local_definition, definition) FROM _slicerelay_schema",
                result -> SchemaCodec.decodeSchema(result.getBytes(1)));
        return schemas.isEmpty() ? new Schema(0, List.of(), List.of()) : schemas.getFirst();
    }

    /**
     * Stores both schemas. Each map has the new index of the tables whose entries stay, by their previous index. The
     * exceptions and orphan entries of other tables are deleted.
     */
    public void replaceSchema(
            Schema schema,
            Schema localSchema,
            Map<Integer, Integer> exceptionTables,
            Map<Integer, Integer> orphanTables)
            throws SQLException {
        renumberEntries("_slicerelay_exception", exceptionTables);
        renumberEntries("_slicerelay_orphan", orphanTables);
        session.executeSql("DELETE FROM _slicerelay_schema");
        session.executeUpdate(
                "INSERT INTO _slicerelay_schema VALUES (1, ?, ?)",
                SchemaCodec.encodeSchema(schema),
                localSchema.equals(schema) ? null : SchemaCodec.encodeSchema(localSchema));
    }

    private void renumberEntries(String table, Map<Integer, Integer> keptTables) throws SQLException {
        String newIndex = "CASE table_index WHEN -1 THEN -1"
                + SqlText.joinEach(
                        List.copyOf(keptTables.entrySet()),
                        "",
                        entry -> " WHEN " + entry.getKey() + " THEN " + entry.getValue())
                + " END";
        exceptionWriteCount += session.executeUpdate("DELETE FROM " + table + " WHERE " + newIndex + " IS NULL");
        session.executeUpdate(
                "UPDATE " + table + " SET table_index = -1 - " + newIndex + " WHERE table_index <> " + newIndex);
        // The negative indexes have avoided conflicts with rows that had not moved yet.
        session.executeUpdate("UPDATE " + table + " SET table_index = -1 - table_index WHERE table_index < 0");
    }

    List<Integer> listExceptionTables() throws SQLException {
        return session.queryList("SELECT DISTINCT table_index FROM _slicerelay_exception", result -> result.getInt(1));
    }

    void updateException(Schema schema, Change change) throws SQLException {
        exceptionWriteCount += session.executeUpdate(
                "UPDATE _slicerelay_exception SET image = ?, label = ? WHERE id = ?",
                change.image,
                escapeText(Labels.formatLabel(schema.getTable(change.table), change.key)),
                change.id);
    }

    public boolean hasExceptions(int table) throws SQLException {
        return session.hasRows("SELECT 1 FROM _slicerelay_exception WHERE table_index = ?", table);
    }

    /** Returns the number of rows that stay in retired tables, which follow the tables of {@code schema}. */
    public long countRetiredRows(Schema schema) throws SQLException {
        return session.queryLong(
                "SELECT count(*) FROM _slicerelay_exception WHERE table_index >= ?",
                schema.tables().size());
    }

    /** Returns the number of exception rows that this object has inserted or deleted. */
    public long getExceptionWriteCount() {
        return exceptionWriteCount;
    }

    void deleteExceptions(List<Integer> ids) throws SQLException {
        String sql = "DELETE FROM _slicerelay_exception WHERE id = ?";
        for (int id : ids) {
            session.bindParameters(sql, id).addBatch();
        }
        executeBatch(sql, ids.size());
    }

    void putExceptions(Schema schema, List<Change> changes) throws SQLException {
        for (Change change : changes) {
            PendingCause pendingCause = change.getPendingCause();
            session.bindParameters(
                            PUT_EXCEPTION,
                            change.id,
                            change.table,
                            change.key,
                            change.image,
                            pendingCause.state().name(),
                            escapeText(pendingCause.reason()),
                            escapeText(pendingCause.blocker()),
                            pendingCause.definite(),
                            escapeText(Labels.formatLabel(schema.getTable(change.table), change.key)),
                            change.storedByteCount > 0)
                    .addBatch();
        }
        executeBatch(PUT_EXCEPTION, changes.size());
    }

    private void executeBatch(String sql, int rowCount) throws SQLException {
        if (rowCount > 0) {
            session.prepareStatement(sql).executeBatch();
            session.prepareStatement(sql).clearParameters();
            exceptionWriteCount += rowCount;
        }
    }

    public void scanExceptions(SqlConsumer<Change> consumer) throws SQLException {
        scanChanges("", consumer);
    }

    void scanExceptions(int table, SqlConsumer<Change> consumer) throws SQLException {
        scanChanges(" WHERE table_index = " + table, consumer);
    }

    private void scanChanges(String condition, SqlConsumer<Change> consumer) throws SQLException {
        String smallImage = "CASE WHEN length(image) <= " + MAX_SCANNED_IMAGE_BYTES + " THEN image END";
        String lookupSql = SELECT_CHANGE.replace("%s", "image") + " WHERE id = ?";
        RowMapper<Change> mapper = result -> readChange(result, this::unescapeText);
        session.scanRows(
                SELECT_CHANGE.replace("%s", smallImage) + condition,
                result -> consumer.accept(
                        result.getLong(10) <= MAX_SCANNED_IMAGE_BYTES
                                ? mapper.mapRow(result)
                                : session.queryList(lookupSql, mapper, result.getInt(1))
                                        .getFirst()));
    }

    public OfficeDatabase.ExceptionPage readExceptionPage(Schema schema, long cursor, int limit) throws SQLException {
        long[] lastId = {cursor};
        // SQLite reads a whole value to evaluate IS NULL in a result column, but only the record header for its length.
        List<ExceptionEntry> entries = session.queryList(
                "SELECT id, table_index, row_key, state, reason, blocker, length(image) IS NULL, present FROM _slicerelay_exception WHERE id > ? ORDER BY id LIMIT ?",
                result -> {
                    lastId[0] = result.getLong(1);
                    Table table = schema.getTable(result.getInt(2));
                    State state = State.valueOf(result.getString(4));
                    ExceptionEntry.Effect upsertEffect =
                            result.getBoolean(8) ? ExceptionEntry.Effect.OUTDATED : ExceptionEntry.Effect.MISSING;
                    return new ExceptionEntry(
                            table.getDisplayName(),
                            Labels.formatKey(table, result.getBytes(3)),
                            state,
                            unescapeText(result.getString(5)),
                            state == State.PARKED ? "" : unescapeText(result.getString(6)),
                            result.getBoolean(7) ? ExceptionEntry.Effect.EXTRA : upsertEffect);
                },
                cursor,
                limit);
        return new OfficeDatabase.ExceptionPage(entries, lastId[0], entries.size() < limit);
    }

    /** A row may have been refused because the database's encoding lacks a character of its key. */
    private String escapeText(String text) {
        return escapesText ? AsciiEscapes.escapeText(text) : text;
    }

    private String unescapeText(String text) {
        return escapesText ? AsciiEscapes.unescapeText(text) : text;
    }

    /** Reads id, table, key, image, stored image, state, reason, blocker and definiteness, in that order. */
    static Change readChange(ResultSet result, UnaryOperator<String> textDecoder) throws SQLException {
        Change change = new Change(result.getInt(2), result.getBytes(3), result.getBytes(4));
        change.id = result.getInt(1);
        change.storedImage = result.getBytes(5);
        change.pendingCause = new PendingCause(
                State.valueOf(result.getString(6)),
                textDecoder.apply(result.getString(7)),
                textDecoder.apply(result.getString(8)),
                result.getBoolean(9));
        return change;
    }
}
