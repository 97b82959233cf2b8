package dev.slicerelay.office.apply.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The local columns of one table that a migration has renamed, because replicated ones took their names. An application that still writes
 * the former name would lose its values to the next delivery or audit, so a trigger copies them to the local column.
 */
final class DisplacedColumns {
    private static final String TRIGGER_PREFIX = SqlText.OWN_PREFIX + "displaced_";

    private final Map<String, String> localNamesByFormerName = new LinkedHashMap<>();

    void addColumn(String formerName, String localName) {
        localNamesByFormerName.put(formerName, localName);
    }

    /** Follows the last change of the columns and the key of {@code table}. */
    void redirectWrites(Dialect dialect, Table table) throws SQLException {
        for (Map.Entry<String, String> names : localNamesByFormerName.entrySet()) {
            LocalTable local = dialect.readCatalog().getTable(dialect.getTableName(table));
            if (local.getColumn(names.getValue()).generated()) {
                continue;
            }
            String triggerName = TRIGGER_PREFIX
                    + HexFormat.of().toHexDigits(Hashing.hashBytes((table.id() + " " + names).getBytes(UTF_8)));
            for (String sql : dialect.getLocalValueSyntax()
                    .formatWriteRedirection(triggerName, local, names.getKey(), names.getValue())) {
                dialect.getSession().executeSql(sql);
            }
        }
    }
}
