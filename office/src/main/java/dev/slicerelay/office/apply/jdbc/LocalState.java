package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.OrphanTable;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables;
import java.sql.SQLException;
import java.util.List;

/**
 * The cached state whose table indexes refer to the local schema.
 *
 * @param schema the delivered schema followed by the retired tables; see {@code TableRemovals}
 * @param orphanTables the tables with entries in {@link OrphanTable}
 */
record LocalState(Schema schema, PendingChanges pending, List<Integer> orphanTables) {
    /** Reads the state in the open transaction. The caller must close its {@code pending}. */
    static LocalState readState(Dialect dialect, StateTables stateTables) throws SQLException {
        Schema schema = stateTables.readLocalSchema();
        PendingChanges pending = new PendingChanges(schema);
        try {
            stateTables.scanExceptions(change -> pending.putChange(change, PendingChanges.Phase.SAVED));
            pending.commitTransaction();
            return new LocalState(schema, pending, new OrphanTable(dialect).readTables());
        } catch (SQLException | RuntimeException e) {
            pending.close();
            throw e;
        }
    }

    List<Warning> listWarnings() {
        return orphanTables.stream()
                .map(table -> new Warning(
                        Warning.Kind.FOREIGN_KEY_UNMET,
                        "Table " + schema.getTable(table).getDisplayName()
                                + " has rows that lack their parent under a new foreign key, and that the office database"
                                + " does not allow to be deleted. List them with: slicerelay parked list"))
                .toList();
    }
}
