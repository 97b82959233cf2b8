package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How row security affects the office's role. With {@code row_security} off, PostgreSQL fails each statement to which a policy applies.
 * It is on only while the policies provably accept every row.
 *
 * @param isForced whether policies apply to a replicated table
 * @param filteredTable a table whose policies may hide a row that the office needs
 * @param isEnabled whether the session has {@code row_security} on
 */
record RowSecurity(boolean isForced, @Nullable String filteredTable, boolean isEnabled) {
    /** Also covers {@code tables} that no delivery has written yet. */
    static RowSecurity readState(SqlSession session, List<Table> tables) throws SQLException {
        return session.queryList(
                        SqlText.loadResource("postgres/row-security"),
                        result -> new RowSecurity(result.getBoolean(1), result.getString(2), result.getBoolean(3)),
                        tables.stream().map(Table::namespace).toArray(String[]::new),
                        tables.stream().map(Table::name).toArray(String[]::new))
                .getFirst();
    }

    /** A rollback reverts the setting. */
    void updateSetting(SqlSession session) throws SQLException {
        boolean enables = isForced && filteredTable == null;
        if (enables != isEnabled) {
            session.executeSql("SET row_security = " + enables);
        }
    }
}
