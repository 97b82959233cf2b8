package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Gives a {@link SyntheticKey} to the tables that a user has created from the source's definition, which lacks it. */
final class SyntheticKeyColumns {
    private SyntheticKeyColumns() {}

    /** Adopted rows have no key, so the delivery replaces them, unless they may have local values. Returns whether it altered a table. */
    static boolean addMissingColumns(Dialect dialect, LocalCatalog catalog, @Nullable Schema stored, Schema schema)
            throws SQLException {
        boolean isAltered = false;
        for (int index = 0; index < schema.tables().size(); index++) {
            Table table = schema.getTable(index);
            SchemaMapping.TableMapping mapping = table.hasSyntheticKey()
                    ? new SchemaMapping(dialect, catalog, stored, schema).mapTable(index)
                    : null;
            if (mapping == null
                    || mapping.previous() != null
                    || mapping.local().findColumn(SyntheticKey.COLUMN.name()).isPresent()) {
                continue;
            }
            TableName name = mapping.local().name();
            boolean hasLocalData = !mapping.local().listLocalColumns(table).isEmpty()
                    || !catalog.getForeignKeysTo(name).isEmpty();
            if (hasLocalData
                    && dialect.getSession()
                            .hasRows("SELECT 1 FROM " + mapping.local().formatRowSource())) {
                throw new OfficeDatabaseException(
                        "table " + name
                                + " has no key, so its rows cannot keep their local values and children; save those and empty the table");
            }
            dialect.getSchemaStatements().addColumn(name, SyntheticKey.COLUMN);
            dialect.getSession().executeSql("DELETE FROM " + mapping.local().formatRowSource());
            isAltered = true;
        }
        return isAltered;
    }
}
