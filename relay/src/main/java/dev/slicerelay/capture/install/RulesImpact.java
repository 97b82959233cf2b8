package dev.slicerelay.capture.install;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The tables and columns that offices gain and lose when new rules replace the installed ones.
 *
 * @param futureExclusions the excluded columns that do not exist yet, as {@code table.column}
 */
public record RulesImpact(Names gained, Names lost, List<String> futureExclusions) {
    /** {@code columns} has the form {@code table.column}, and omits the columns of {@code tables}. */
    public record Names(List<String> tables, List<String> columns) {}

    static RulesImpact readImpact(Connection connection, Compilation compilation) throws SQLException {
        List<DeliveredTable> before = readInstalledTables(connection, compilation.definition());
        List<DeliveredTable> after = Compilation.listDeliveredTables(compilation.bindings());
        return new RulesImpact(
                subtractTables(after, before), subtractTables(before, after), compilation.listFutureExclusions());
    }

    private static List<DeliveredTable> readInstalledTables(Connection connection, Definition next)
            throws SQLException {
        Optional<List<DeliveredTable>> recorded =
                Installation.findBindings(connection).map(Compilation::listDeliveredTables);
        if (recorded.isEmpty() || !recorded.get().isEmpty()) {
            return recorded.orElse(List.of());
        }
        // Source schema 3 does not record whether the offices table is delivered, so that counts as unchanged.
        return Sql.queryRows(
                connection,
                Sql.getResource(RulesImpact.class, "read-version-3-tables.sql"),
                RulesImpact::readTable,
                next.officesTableReplicated() ? 0L : next.getOfficesTable().id());
    }

    private static DeliveredTable readTable(ResultSet row) throws SQLException {
        Integer[] ids = (Integer[]) row.getArray(3).getArray();
        String[] names = (String[]) row.getArray(4).getArray();
        SortedMap<Integer, String> columns = new TreeMap<>();
        for (int index = 0; index < ids.length; index++) {
            columns.put(ids[index], names[index]);
        }
        return new DeliveredTable(row.getLong(1), row.getString(2), columns);
    }

    private static Names subtractTables(List<DeliveredTable> tables, List<DeliveredTable> subtracted) {
        Names names = new Names(new ArrayList<>(), new ArrayList<>());
        for (DeliveredTable table : tables) {
            Optional<DeliveredTable> match = subtracted.stream()
                    .filter(other -> other.id() == table.id())
                    .findFirst();
            if (match.isEmpty()) {
                names.tables.add(table.name());
                continue;
            }
            table.columns().forEach((id, name) -> {
                if (!match.get().columns().containsKey(id)) {
                    names.columns.add(table.name() + "." + name);
                }
            });
        }
        return names;
    }
}
