package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.BulkMode;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;

/** Bulk mode in SQLite, whose readers never see a dropped index. */
public record SqliteBulkMode(SqlSession session) implements BulkMode {
    @Override
    public boolean isAllowed() {
        return true;
    }

    @Override
    public boolean hasTriggeredTable(Schema schema, Iterable<Message.Chunk> chunks) throws SQLException {
        List<String> names = session.queryList(
                "SELECT tbl_name FROM sqlite_schema WHERE type = 'trigger' AND name NOT GLOB '_slicerelay_*'",
                result -> Statements.foldAsciiCase(result.getString(1)));
        BitSet tables = new BitSet();
        for (int table = 0; table < schema.tables().size(); table++) {
            tables.set(
                    table,
                    names.contains(
                            Statements.foldAsciiCase(schema.getTable(table).getDisplayName())));
        }
        for (Message.Chunk chunk : tables.isEmpty() ? List.<Message.Chunk>of() : chunks) {
            if (chunk.rowCount() > 0 && tables.get(chunk.table())) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean hasOrphan(LocalCatalog.LocalForeignKey key) throws SQLException {
        return new OrphanScanner(session).hasOrphan(key);
    }

    @Override
    public List<String> listBlockingIndexes(String prefix) throws SQLException {
        return session.queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'index' AND name GLOB ?",
                result -> result.getString(1),
                prefix + "*");
    }
}
