package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.regex.Pattern;

/**
 * A temporary copy of a table's definition, which collects inserts so that each index receives its entries in order.
 *
 * <p>If two rowid tables have equal columns and indexes, none of them unique, SQLite's transfer optimization executes
 * {@code INSERT INTO a SELECT * FROM b} one B-tree after another. Each page of an index is then visited once, where single
 * inserts would read and write a page per row. Without the optimization the statement has the same result.
 */
final class StagingTable {
    private static final TableName NAME = new TableName("temp", SqlText.OWN_PREFIX + "staging");

    /** A CHECK constraint may contain the table's own name, which is not valid in the copy. */
    private static final Pattern UNSUPPORTED_CLAUSE = Pattern.compile("(?i)\\b(CHECK|WITHOUT)\\b");

    private final SqlSession session;
    private final BoundTable target;
    private final TableStatements statements;

    StagingTable(SqlSession session, BoundTable target) throws SQLException {
        this.session = session;
        this.target = target;
        statements = new TableStatements(target, NAME.toSql(), false);
        session.executeSql(new SqliteTableDefinition(target.getLocal().definition()).formatStatement(NAME));
        session.executeSql("PRAGMA temp.cache_size = -256");
    }

    static boolean supportsTable(BoundTable table) {
        LocalTable local = table.getLocal();
        return table.hasSecondaryIndexes()
                && local.columns().size() == table.getWritableColumns().size()
                && !UNSUPPORTED_CLAUSE.matcher(local.definition()).find()
                && local.managed()
                && local.indexes().stream().allMatch(index -> index.primary() || index.isRebuildable());
    }

    TableStatements getStatements() {
        return statements;
    }

    /** Moves the rows to the target, and drops this table. Fails if the target has one of their keys. */
    void mergeRows() throws SQLException {
        for (LocalTable.LocalIndex index : target.getLocal().indexes()) {
            if (!index.primary()) {
                session.executeSql("CREATE INDEX " + new TableName(NAME.namespace(), NAME.name() + index.name()).toSql()
                        + " ON " + NAME.name() + " (" + SqlText.quoteNames(index.columns()) + ")");
            }
        }
        session.executeSql("INSERT OR ABORT INTO " + target.getSqlName() + " SELECT * FROM " + NAME.toSql());
        session.executeSql("DROP TABLE " + NAME.toSql());
    }
}
