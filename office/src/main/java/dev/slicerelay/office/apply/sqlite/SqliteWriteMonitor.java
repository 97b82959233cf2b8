package dev.slicerelay.office.apply.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.dialect.WriteMonitor;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.storage.WriteAheadLog;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.sqlitefile.PageOwnership;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import dev.slicerelay.sqlitefile.wal.WalPosition;
import dev.slicerelay.sqlitefile.wal.WalSnapshot;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells other connections' writes to replicated tables from their writes to local ones, which {@code data_version} does not.
 *
 * <p>A commit that changes a table writes at least one page that belongs to the table afterwards. So the replicated tables are
 * unchanged if their definitions are, and every page that other connections have appended to the WAL is now free or in a local
 * b-tree. A poll at the start of each of our transactions keeps us from freeing an edited page first. Whatever cannot be proved,
 * as after another program has truncated the WAL, counts as a write.
 *
 * <p>The last verified {@link WalMark} is kept in a file, from which the next writer continues. That needs no sync: an older
 * mark only makes more commits count as another connection's. See journal/offices-in-use.md.
 */
final class SqliteWriteMonitor implements WriteMonitor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SqliteWriteMonitor.class);
    private static final int SCHEMA_ROOT_PAGE = 1;
    private static final long NO_VERSION = Long.MIN_VALUE;

    private final SqliteDialect dialect;
    private final SqlSession session;
    private long dataVersion = NO_VERSION;
    private @Nullable Trees trees;
    private @Nullable WalMark mark;
    private @Nullable WalMark savedMark;
    private @Nullable RandomAccessFile markFile;
    private boolean hasCommittedSinceMark;

    /** The b-trees of the database at {@code catalogVersion}. */
    private record Trees(Schema schema, long catalogVersion, long definitionHash, List<Integer> localRootPages) {}

    SqliteWriteMonitor(SqliteDialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    @Override
    public boolean pollWrites(Schema schema) throws SQLException {
        WriteAheadLog log = dialect.getLog();
        log.files().requireUnchanged();
        try {
            if (trees == null || !trees.schema().equals(schema)) {
                trees = readTrees(schema);
            }
            // The version is read last, so if it is unchanged, no other connection's commit precedes the new mark.
            WalMark next = createMark(log.files().getWalIndex().readHeader(), trees);
            if (log.readDataVersion() == dataVersion) {
                setMark(next);
                return false;
            }
            session.executeUpdate("SAVEPOINT _slicerelay_monitor");
            try {
                return examineCommits(trees);
            } finally {
                session.executeUpdate("RELEASE _slicerelay_monitor");
            }
        } catch (IOException e) {
            throw new SQLException("cannot read the state of " + log.files().getPath() + ": " + e, e);
        }
    }

    private boolean examineCommits(Trees cachedTrees) throws SQLException, IOException {
        long version = dialect.getLog().readDataVersion();
        Trees current = cachedTrees.catalogVersion() == dialect.readCatalogVersion()
                ? cachedTrees
                : readTrees(cachedTrees.schema());
        trees = current;
        WalIndexHeader header = dialect.getLog().files().getWalIndex().readHeader();
        WalMark next = createMark(header, current);
        try {
            return !hasOnlyLocalWrites(mark == null ? readSavedMark() : mark, header, current);
        } catch (IOException e) {
            LOG.debug("Cannot tell which tables another connection has written", e);
            return true;
        } finally {
            dataVersion = version;
            setMark(next);
        }
    }

    private boolean hasOnlyLocalWrites(WalMark start, WalIndexHeader header, Trees current)
            throws IOException, SQLException {
        // Before the first delivery, any table may be about to be adopted.
        if (current.schema().tables().isEmpty() || start.definitionHash() != current.definitionHash()) {
            return false;
        }
        WalSnapshot snapshot = new WalSnapshot(dialect.getLog().files().getWalFiles(), header);
        // Searching for the end of a page merge would read all its frames from the disk.
        WalPosition mergeEnd = hasCommittedSinceMark ? dialect.getLog().findPageCommitEnd(start.position()) : null;
        WalSnapshot.Frames stagedFrames = dialect.getLog().getStagedFrames();
        BitSet pages = mergeEnd == null
                ? snapshot.listWrittenPages(start.position(), hasCommittedSinceMark, stagedFrames)
                : snapshot.listWrittenPages(mergeEnd, false, stagedFrames);
        if (!pages.isEmpty()) {
            PageOwnership.removeOwnedPages(snapshot::readPage, snapshot.getPageSize(), current.localRootPages(), pages);
        }
        snapshot.requireNoRestart();
        // An empty WAL can get any salt. It has every commit since then if no checkpoint has written the database file.
        return pages.isEmpty() && (start.position().frameCount() > 0 || start.fileHash() == hashFileAttributes());
    }

    private Trees readTrees(Schema schema) throws SQLException {
        Set<String> replicatedNames = new TreeSet<>(SqliteSyntax.NAME_ORDER);
        schema.tables()
                .forEach(
                        table -> replicatedNames.add(dialect.getTableName(table).name()));
        long catalogVersion = dialect.readCatalogVersion();
        List<Integer> localRootPages = new ArrayList<>();
        long[] definitionHash = new long[1];
        session.scanRows(
                "SELECT tbl_name, rootpage, type = 'table', sql FROM sqlite_schema WHERE rootpage > 0", result -> {
                    String table = result.getString(1);
                    if (!replicatedNames.contains(table) && !table.startsWith(SqlText.OWN_PREFIX)) {
                        localRootPages.add(result.getInt(2));
                    } else if (result.getBoolean(3)) {
                        definitionHash[0] += hashText(result.getInt(2) + result.getString(4));
                    }
                });
        localRootPages.addFirst(SCHEMA_ROOT_PAGE);
        return new Trees(schema, catalogVersion, definitionHash[0], localRootPages);
    }

    private WalMark createMark(WalIndexHeader header, Trees current) throws IOException {
        return new WalMark(
                WalPosition.fromHeader(header),
                current.definitionHash(),
                header.getFrameCount() == 0 ? hashFileAttributes() : 0);
    }

    private long hashFileAttributes() throws IOException {
        BasicFileAttributes attributes =
                Files.readAttributes(dialect.getLog().files().getPath(), BasicFileAttributes.class);
        return hashText(attributes.fileKey() + " " + attributes.size() + " " + attributes.lastModifiedTime());
    }

    private static long hashText(String text) {
        return Hashing.hashBytes(text.getBytes(UTF_8));
    }

    private void setMark(WalMark next) {
        mark = next;
        hasCommittedSinceMark = false;
    }

    /** Attributes the current {@code data_version} to this connection. */
    void ignoreVersionChange(long version) {
        dataVersion = version;
    }

    @Override
    public void recordCommit() {
        hasCommittedSinceMark = true;
    }

    @Override
    public void recordSchemaCommit() {
        recordCommit();
        trees = null;
    }

    @Override
    public void saveVerifiedState() {
        if (mark == null || mark.equals(savedMark)) {
            return;
        }
        try {
            seekMarkFile().write(mark.encodeMark());
            savedMark = mark;
        } catch (IOException e) {
            LOG.debug("Cannot save the verified state, so a restart will request an audit", e);
        }
    }

    /** Carries a verified state over this connection's later commits and checkpoints. */
    void renewVerifiedState() {
        try {
            if (trees != null
                    && savedMark != null
                    && savedMark.equals(mark)
                    && dialect.getLog().files().isUnchanged()) {
                savedMark = null;
                if (!pollWrites(trees.schema())) {
                    saveVerifiedState();
                }
            }
        } catch (SQLException e) {
            LOG.debug("Cannot renew the verified state, so a restart will request an audit", e);
        }
    }

    private WalMark readSavedMark() throws IOException {
        byte[] bytes = new byte[WalMark.ENCODED_BYTES];
        seekMarkFile().readFully(bytes);
        return WalMark.decodeMark(bytes);
    }

    private RandomAccessFile seekMarkFile() throws IOException {
        if (markFile == null) {
            markFile = new RandomAccessFile(dialect.getLog().files().getPath() + "-verified", "rw");
        }
        markFile.seek(0);
        return markFile;
    }

    @Override
    public void close() throws SQLException {
        try (RandomAccessFile _ = markFile) {
            markFile = null;
        } catch (IOException e) {
            throw new SQLException("cannot close the file of the verified state: " + e, e);
        }
    }
}
