package dev.slicerelay.office.apply.sqlite;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.overlay.OverlayFile;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.storage.DatabaseFiles;
import dev.slicerelay.office.apply.sqlite.storage.ShadowTransaction;
import dev.slicerelay.office.apply.sqlite.storage.SqlitePageTransaction;
import dev.slicerelay.sqlitefile.PathPrefetcher;
import dev.slicerelay.sqlitefile.wal.NativeFile;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import dev.slicerelay.sqlitefile.wal.WalSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Writes to a SQLite office database by pages instead of statements. */
public final class PageAccess {
    private final SqliteDialect dialect;

    private PageAccess(SqliteDialect dialect) {
        this.dialect = dialect;
    }

    /** Returns null unless {@code writer} is connected to SQLite. */
    public static @Nullable PageAccess findAccess(Dialect writer) {
        return writer instanceof SqliteDialect sqlite ? new PageAccess(sqlite) : null;
    }

    /** Returns null if page transactions may be used. */
    public @Nullable String findUnsupportedReason() {
        return DatabaseFiles.isPlatformSupported()
                ? null
                : "page merges are not supported on " + DatabaseFiles.getPlatform();
    }

    public Path getPath() {
        return dialect.getLog().files().getPath();
    }

    /** Returns the directory of the database, which also gets the unlinked files of a merge. */
    public Path getDirectory() {
        return requireNonNull(getPath().getParent());
    }

    /** Makes the programs that the connection compiles include foreign keys. No transaction may be open. */
    public void enforceForeignKeys() throws SQLException {
        dialect.getTransactions().setForeignKeys(true);
    }

    /** Opens a writer on {@code file}, which is a version of this database. */
    public Dialect openOverlay(OverlayFile file) throws SQLException {
        SqlSession session =
                file.openSession("PRAGMA foreign_keys = ON", "PRAGMA cache_size = -" + SqliteSessions.WRITER_CACHE_KIB);
        try {
            return new SqliteDialect(session, dialect.getSurrogates(), null);
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }

    /** Returns how much this process has read from any disk. Needs a supported platform. */
    public long countDiskReadBytes() throws IOException, SQLException {
        return dialect.getLog().files().getNativeDatabase().countProcessReadBytes();
    }

    /** Needs a supported platform. The result holds no snapshot, so after a checkpoint it may read other pages, or fail. */
    public PathPrefetcher createPrefetcher() throws IOException, SQLException {
        DatabaseFiles files = dialect.getLog().files();
        WalIndexHeader header = files.getWalIndex().readHeader();
        if (header.getFrameCount() == 0) {
            throw new IOException("the wal-index has no size of the database");
        }
        WalSnapshot snapshot = new WalSnapshot(files.getWalFiles(), header);
        NativeFile database = files.getNativeDatabase();
        int pageSize = snapshot.getPageSize();
        return new PathPrefetcher(
                snapshot, page -> database.adviseRange((page - 1L) * pageSize, pageSize, NativeFile.Advice.WILL_NEED));
    }

    /** Takes the write lock. The connection must have no open transaction. */
    public SqlitePageTransaction beginPageTransaction() throws SQLException {
        return SqlitePageTransaction.beginTransaction(dialect.getSession(), dialect.getLog());
    }

    /**
     * Prepares a transaction that takes the write lock only briefly. The connection must have no open transaction.
     *
     * @param pollWrites polls the write monitor
     */
    public ShadowTransaction createShadowTransaction(SqlSession.SqlAction pollWrites) {
        return new ShadowTransaction(dialect.getSession(), dialect.getLog(), pollWrites);
    }
}
