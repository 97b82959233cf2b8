package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.BulkMode;
import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;

/** Bulk mode in SQLite, whose readers never see a dropped index. */
record SqliteBulkMode(SqlSession session) implements BulkMode {
    /** The statements of a trigger may depend on foreign key actions. */
    @Override
    public boolean isAllowed() throws SQLException {
        return !session.hasRows("SELECT 1 FROM sqlite_schema WHERE type = 'trigger' AND name NOT GLOB '_slicerelay_*'");
    }

    @Override
    public boolean hasOrphan(LocalCatalog.LocalForeignKey key) throws SQLException {
        return new OrphanScanner(session).hasOrphan(key);
    }
}
