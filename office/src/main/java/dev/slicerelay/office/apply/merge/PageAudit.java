package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.office.apply.sqlite.storage.PageSnapshot;
import dev.slicerelay.sqlitefile.PageVerifier;
import dev.slicerelay.sqlitefile.RecordReader;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Proves from the pages that a SQLite table and its indexes are intact, and that each index has the entries of the rows. It reads each
 * b-tree once, and compares order-independent checksums. Not thread-safe.
 */
public final class PageAudit {
    private final Dialect reader;
    private final LayoutCatalog catalog;
    private final Runnable recordListener;

    /** {@code recordListener} runs for each record, and may throw. */
    public PageAudit(Dialect reader, LocalCatalog localCatalog, Runnable recordListener) throws SQLException {
        this.reader = reader;
        this.recordListener = recordListener;
        catalog = new LayoutCatalog(reader.getSession(), localCatalog);
    }

    public static boolean supportsDatabase(Dialect reader) {
        return PageAccess.findAccess(reader) != null;
    }

    /** Returns false for a damaged table, and for one that has no rowid or an index that only SQLite can compute. */
    public boolean isProvedIntact(TableName table) throws SQLException {
        TableLayout layout;
        try {
            layout = catalog.getLayout(table);
        } catch (MergeDeclinedException _) {
            return false;
        }
        long indexCount = reader.getSession().queryLong("SELECT count(*) FROM pragma_index_list(?)", table.name());
        long catalogVersion = reader.readCatalogVersion();
        return layout.tree().isKeyedByRowid()
                && layout.indexes().size() == indexCount
                && PageSnapshot.passesCheck(
                        reader.getSession(),
                        verifier ->
                                verifier.getSchemaCookie() == catalogVersion && hasEqualChecksums(verifier, layout));
    }

    private boolean hasEqualChecksums(PageVerifier verifier, TableLayout layout) throws IOException {
        List<TreeLayout> indexes = layout.indexes();
        int[][] rowFields =
                indexes.stream().map(index -> Fields.toArray(index.fields())).toArray(int[][]::new);
        long[] sums = new long[rowFields.length];
        verifier.scanTree(catalog.getRootPage(layout.tree()), layout.tree().order(), (rowid, row) -> {
            recordListener.run();
            for (int index = 0; index < sums.length; index++) {
                sums[index] += hashFields(rowid, row, rowFields[index]);
            }
        });
        for (int index = 0; index < sums.length; index++) {
            int[] entryFields = IntStream.range(0, rowFields[index].length).toArray();
            long[] sum = {0};
            verifier.scanTree(
                    catalog.getRootPage(indexes.get(index)), indexes.get(index).order(), (_, entry) -> {
                        recordListener.run();
                        sum[0] += hashFields(0, entry, entryFields) + entry.getFieldCount() - entryFields.length;
                    });
            if (sum[0] != sums[index]) {
                return false;
            }
        }
        return true;
    }

    /** A field that was added after the record was written counts as NULL. With another default, the checksums differ. */
    private static long hashFields(long rowid, RecordReader record, int[] fields) {
        long hash = 0;
        for (int field : fields) {
            if (field == TableLayout.ROWID) {
                hash = Hashing.addLong(hash, rowid);
            } else if (field >= record.getFieldCount() || record.isNull(field)) {
                hash = Hashing.addLong(~hash, 0);
            } else if (record.isInteger(field)) {
                hash = Hashing.addLong(hash, record.getInteger(field));
            } else {
                hash = Hashing.addBytes(
                        hash + record.getSerialType(field),
                        record.getBytes(),
                        record.getFieldOffset(field),
                        record.getFieldLength(field));
            }
        }
        return hash;
    }
}
