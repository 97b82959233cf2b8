package dev.slicerelay.office.apply.sqlite;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.LocalValueSyntax;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.dialect.WriteMonitor;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Transactions and errors of a SQLite office database. */
final class SqliteDialect implements Dialect {
    static final Comparator<String> NAME_ORDER = Comparator.comparing(Statements::foldAsciiCase);
    private static final Pattern DRIVER_MESSAGE = Pattern.compile("(?s)^\\[SQLITE_\\w+] [^(]*\\((.*)\\)$");

    /** Larger pages shorten a load, and enlarge the writes of each live delivery (journal/page-size.md). */
    private static final int LARGE_SLICE_PAGE_BYTES = 4096;

    private static final long MIN_LARGE_SLICE_ROW_COUNT = 2_000_000;
    private static final long MAX_MEMORY_JOURNAL_FILE_BYTES = 128L * 1024 * 1024;

    private final SqlSession session;
    private final SqliteRowStatements rowStatements;
    private final SqliteWriteMonitor monitor;
    private final OrphanScanner orphans;
    private final RollbackTriggers rollbackTriggers;
    private final MachineQueue queue = MachineQueue.forCurrentUser();
    /** Null for a reader. */
    private @Nullable WriteAheadLog log;

    private boolean temporaryDataInMemory;
    private OptionalLong maxOrphanCount = OptionalLong.empty();
    private boolean enforcingForeignKeys = true;

    SqliteDialect(SqlSession session, Surrogates surrogates, @Nullable Path writtenFile) throws SQLException {
        this.session = session;
        ExactNumberFunction.registerFunction(session.getConnection());
        orphans = new OrphanScanner(session);
        rollbackTriggers = new RollbackTriggers(session);
        Charset encoding = session.queryList("PRAGMA encoding", result -> Charset.forName(result.getString(1)))
                .getFirst();
        rowStatements = new SqliteRowStatements(this, new SqliteValueCodec(surrogates, encoding));
        monitor = new SqliteWriteMonitor(this);
        log = writtenFile == null ? null : WriteAheadLog.openLog(writtenFile, session, queue::isContended);
    }

    WriteAheadLog getLog() {
        return requireNonNull(log);
    }

    @Override
    public SqlSession getSession() {
        return session;
    }

    @Override
    public RowStatements getRowStatements() {
        return rowStatements;
    }

    @Override
    public SchemaStatements getSchemaStatements() {
        return new SqliteSchemaStatements(this);
    }

    @Override
    public LocalValueSyntax getLocalValueSyntax() {
        return new SqliteLocalValueSyntax();
    }

    @Override
    public TableName getTableName(Table table) {
        return new TableName("", table.getDisplayName());
    }

    @Override
    public boolean hasStateTable() throws SQLException {
        return session.hasRows("SELECT 1 FROM sqlite_schema WHERE name = '_slicerelay_state'");
    }

    @Override
    public boolean hasUnicodeEncoding() {
        return true;
    }

    @Override
    public LocalCatalog readCatalog() throws SQLException {
        return new LocalCatalog(session, "sqlite", NAME_ORDER);
    }

    @Override
    public long readCatalogVersion() throws SQLException {
        return prepareNative("PRAGMA schema_version").queryLong(0);
    }

    @Override
    public boolean hasConcurrentWriters() {
        return false;
    }

    @Override
    public WriteMonitor getWriteMonitor() {
        return monitor;
    }

    private NativeStatement prepareNative(String sql) throws SQLException {
        return new NativeStatement(session.prepareStatement(sql));
    }

    /** SQLite only counts deferred violations, and decrements the count when an older orphan is deleted or repaired. */
    @Override
    public boolean canMaskViolations() {
        return true;
    }

    @Override
    public boolean hasUndetectedOrphan(LocalCatalog.LocalForeignKey key) throws SQLException {
        return orphans.hasOrphan(key);
    }

    /** The statements of a trigger may depend on foreign key actions. */
    @Override
    public boolean allowsBulkMode() throws SQLException {
        return !session.hasRows("SELECT 1 FROM sqlite_schema WHERE type = 'trigger'");
    }

    /**
     * Once one statement's journal has spilled to a file, every later statement of the transaction writes there too.
     * A journal in memory prevents that. It may have to hold a rebuilt index, so it is used only for small databases.
     */
    @Override
    public void prepareLoad() throws SQLException {
        if (session.queryLong("PRAGMA page_count") * session.queryLong("PRAGMA page_size")
                <= MAX_MEMORY_JOURNAL_FILE_BYTES) {
            session.executeSql("PRAGMA temp_store = MEMORY");
            temporaryDataInMemory = true;
        }
    }

    /**
     * Only a VACUUM outside WAL mode changes the page size. A file keeps its size if it has local tables, whose rowids might
     * change, or if another connection has it open. After a failure, {@link SqliteBackend#openWriter} restores WAL mode.
     */
    @Override
    public void prepareStorage(long rowCount) throws SQLException {
        if (rowCount < MIN_LARGE_SLICE_ROW_COUNT
                || session.queryLong("PRAGMA page_size") >= LARGE_SLICE_PAGE_BYTES
                || hasLocalTables()) {
            return;
        }
        DatabaseFiles files = getLog().files();
        getLog().checkpointer().awaitPass();
        files.requireUnchanged();
        log = null;
        files.close();
        enlargePages();
        log = WriteAheadLog.openLog(files.getPath(), session, queue::isContended);
        // Reopening the WAL changes data_version, which would request an audit.
        long version = session.queryLong("PRAGMA data_version");
        if (!hasLocalTables()) {
            monitor.ignoreVersionChange(version);
        }
    }

    private void enlargePages() throws SQLException {
        try {
            session.executeSql("PRAGMA journal_mode = DELETE");
        } catch (SQLException e) {
            if (e.getErrorCode() == SQLiteErrorCode.SQLITE_BUSY.code) {
                return;
            }
            throw e;
        }
        session.executeSql("PRAGMA page_size = " + LARGE_SLICE_PAGE_BYTES);
        session.executeSql("VACUUM");
        // The statement commits only after its result row.
        session.scanRows("PRAGMA journal_mode = WAL", _ -> {});
    }

    /** Valid only before the first delivery, when no table is replicated. */
    private boolean hasLocalTables() throws SQLException {
        return session.hasRows("SELECT 1 FROM sqlite_schema WHERE tbl_name NOT GLOB ?", SqlText.OWN_PREFIX + "*");
    }

    @Override
    public void beginTransaction(boolean suspendForeignKeys) throws SQLException {
        // The setting cannot change inside a transaction.
        if (enforcingForeignKeys == suspendForeignKeys) {
            session.executeSql("PRAGMA foreign_keys = " + !suspendForeignKeys);
            enforcingForeignKeys = !suspendForeignKeys;
        }
        rollbackTriggers.beginTransaction();
        rowStatements.setAlwaysAborting(false);
        maxOrphanCount = OptionalLong.empty();
        getLog().beginTransaction();
        if (temporaryDataInMemory) {
            // BEGIN has chosen the journal's storage. Sorts must still spill to files.
            session.executeSql("PRAGMA temp_store = FILE");
            temporaryDataInMemory = false;
        }
    }

    @Override
    public void scanForOrphansAtCommit() throws SQLException {
        maxOrphanCount = OptionalLong.of(orphans.countAllOrphans());
    }

    @Override
    public void deferForeignKeys() throws SQLException {
        session.executeSql("PRAGMA defer_foreign_keys = ON");
    }

    @Override
    public SqlAction makeLocalConstraintsImmediate(BoundSchema schema) throws SQLException {
        rollbackTriggers.replaceTriggers();
        rowStatements.setAlwaysAborting(
                session.hasRows("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%CONFLICT%ROLLBACK%'"));
        Map<TableName, Long> initialCounts = new HashMap<>();
        for (TableName table : schema.getTablesWithUncheckedKeys()) {
            initialCounts.put(table, orphans.countOrphans(table));
        }
        return () -> {
            for (Map.Entry<TableName, Long> initial : initialCounts.entrySet()) {
                if (orphans.countOrphans(initial.getKey()) > initial.getValue()) {
                    throw RejectedWriteException.forOrphan(initial.getKey());
                }
            }
        };
    }

    @Override
    public void commitTransaction() throws SQLException {
        if (maxOrphanCount.isPresent() && orphans.countAllOrphans() > maxOrphanCount.getAsLong()) {
            throw new RejectedWriteException("FOREIGN KEY constraint failed");
        }
        rowStatements.dropGuards();
        rollbackTriggers.restoreTriggers();
        getLog().commitTransaction();
    }

    @Override
    public void rollbackTransaction() throws SQLException {
        if (log == null) {
            SqliteSessions.rollbackSession(session);
        } else {
            log.rollbackTransaction();
        }
    }

    @Override
    public List<Warning> pollStorageWarnings() throws SQLException {
        return getLog().checkpointer().pollWarnings();
    }

    @Override
    public long markRowChanges() throws SQLException {
        return ((SQLiteConnection) session.getConnection()).getDatabase().total_changes();
    }

    @Override
    public boolean isUnchangedSince(long mark) throws SQLException {
        return markRowChanges() == mark;
    }

    /** A single refused row usually needs no rollback, which after DDL in the transaction reparses the whole schema. */
    @Override
    public int getRetryPartSize(int batchSize) {
        return 1;
    }

    @Override
    public ErrorClass classifyDriverError(SQLException error) {
        if (!(error instanceof SQLiteException sqliteError)) {
            return ErrorClass.TRANSIENT;
        }
        return switch (sqliteError.getResultCode()) {
            case SQLITE_CONSTRAINT_UNIQUE, SQLITE_CONSTRAINT_PRIMARYKEY -> ErrorClass.CONFLICT;
            default ->
                switch (SQLiteErrorCode.getErrorCode(error.getErrorCode())) {
                    // SQLITE_ERROR includes the run-time errors of triggers and expressions, such as malformed JSON.
                    case SQLITE_CONSTRAINT, SQLITE_MISMATCH, SQLITE_TOOBIG, SQLITE_ERROR -> ErrorClass.REFUSAL;
                    default -> ErrorClass.TRANSIENT;
                };
        };
    }

    @Override
    public String describeError(SQLException error) {
        return DRIVER_MESSAGE.matcher(String.valueOf(error.getMessage())).replaceFirst("$1");
    }

    @Override
    public void close() throws SQLException {
        if (log == null) {
            session.close();
        } else {
            try (monitor) {
                log.closeWriter(monitor::renewVerifiedState);
            }
        }
    }
}
