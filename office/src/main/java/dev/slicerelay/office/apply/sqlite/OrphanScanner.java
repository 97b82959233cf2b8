package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;

/** Scans a SQLite database for rows that violate foreign keys. */
final class OrphanScanner {
    private static final int MERGED_ROWS_PER_LOOKUP = 8;

    private final SqlSession session;

    OrphanScanner(SqlSession session) {
        this.session = session;
    }

    /**
     * A merge of the two indexes eliminates the values that are identical at both ends. Only the others are looked up, with
     * the parent's affinity and collation as in SQLite's own check. The LIMIT keeps the ORDER BY that selects the merge.
     * The merge reads the whole parent, so all values of a much smaller child are looked up.
     */
    boolean hasOrphan(LocalCatalog.LocalForeignKey key) throws SQLException {
        List<String> columns =
                key.childColumns().stream().map(SqlText::quoteName).toList();
        long childCount =
                session.queryLong("SELECT count(*) FROM " + key.child().toSql());
        boolean merges = session.queryList(
                        "SELECT 1 FROM " + key.parent().toSql() + " LIMIT 1 OFFSET ?",
                        _ -> true,
                        childCount * MERGED_ROWS_PER_LOOKUP)
                .isEmpty();
        return session.hasRows("SELECT 1 FROM (SELECT "
                + SqlText.joinEach(columns, ", ", column -> column + " COLLATE BINARY AS " + column)
                + " FROM " + key.child().toSql() + " WHERE "
                + SqlText.joinEach(columns, " AND ", column -> column + " NOTNULL")
                + (merges
                        ? " EXCEPT SELECT " + SqlText.quoteNames(key.parentColumns()) + " FROM "
                                + key.parent().toSql()
                        : "")
                + " ORDER BY " + String.join(", ", columns) + " LIMIT -1) c WHERE NOT EXISTS (SELECT 1 FROM "
                + key.parent().toSql() + " p WHERE " + key.formatJoin("+c") + ")");
    }

    long countOrphans(TableName table) throws SQLException {
        return session.queryLong("SELECT count(*) FROM pragma_foreign_key_check(?)", table.name());
    }

    long countAllOrphans() throws SQLException {
        return session.queryLong("SELECT count(*) FROM pragma_foreign_key_check");
    }
}
