package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.BulkMode;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;

/** Bulk mode through {@code session_replication_role}. */
record PostgresBulkMode(SqlSession session) implements BulkMode {
    @Override
    public boolean isAllowed() throws SQLException {
        // The query needs has_parameter_privilege.
        return session.getConnection().getMetaData().getDatabaseMajorVersion() >= 15
                && session.hasRows(SqlText.loadResource("postgres/allows-bulk-mode"));
    }

    /** Without its foreign key trigger, an insert does not lock its parent. Table locks exclude other writers instead. */
    @Override
    public void beginWrites() throws SQLException {
        List<String> parents = session.queryList(
                "SELECT DISTINCT confrelid::regclass::text FROM pg_constraint WHERE contype = 'f'"
                        + " AND confrelid IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '_slicerelay_notify')",
                result -> result.getString(1));
        try {
            if (!parents.isEmpty()) {
                session.executeSql("LOCK " + String.join(", ", parents) + " IN SHARE ROW EXCLUSIVE MODE");
            }
        } catch (SQLException e) {
            throw new RejectedWriteException("cannot lock the referenced tables for bulk mode: " + e.getMessage());
        }
        session.executeSql("SET LOCAL session_replication_role = replica");
    }

    @Override
    public boolean canDropIndexes() {
        return false;
    }

    @Override
    public boolean prefersProbes() {
        return true;
    }

    @Override
    public boolean hasOrphan(LocalForeignKey key) throws SQLException {
        session.executeSql(
                "SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off");
        long orphanCount = session.queryLong("SELECT count(*) FROM "
                + InheritanceChildren.readRowSource(session, key.child()) + " c WHERE "
                + SqlText.joinEach(
                        key.childColumns(), "", column -> "num_nulls(c." + SqlText.quoteName(column) + ") = 0 AND ")
                + "NOT EXISTS (SELECT FROM " + InheritanceChildren.readRowSource(session, key.parent()) + " p WHERE "
                + key.formatJoin("c") + ")");
        session.executeSql(
                "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_nestloop = on");
        return orphanCount > 0;
    }
}
