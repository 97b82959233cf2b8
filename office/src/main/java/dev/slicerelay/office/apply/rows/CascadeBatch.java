package dev.slicerelay.office.apply.rows;

import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.rows.KeyCascade.ChangedRow;
import dev.slicerelay.office.apply.rows.KeyCascade.Target;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs several {@link KeyCascade}s with one statement for each table, which joins it with a list of their values. They must have equal {@link
 * KeyCascade#findTargets targets}, and none may take a key that another frees.
 */
final class CascadeBatch {
    /** Below the limits of both databases. */
    private static final int MAX_PARAMETER_COUNT = 30_000;

    private static final String INPUT = SqlText.OWN_PREFIX + "input";

    private final Dialect dialect;
    private final List<Target> targets;
    private final List<KeyCascade> cascades;

    CascadeBatch(Dialect dialect, List<Target> targets, List<KeyCascade> cascades) {
        this.dialect = dialect;
        this.targets = targets;
        this.cascades = cascades;
    }

    static boolean fitsParameters(List<Target> targets, int cascadeCount) {
        int parameterCount = targets.stream()
                .mapToInt(target -> 2 * target.path().columns().size())
                .sum();
        return parameterCount * cascadeCount <= MAX_PARAMETER_COUNT;
    }

    /** Precedes {@link #executeUpdates}. */
    List<ChangedRow> readChangedRows() throws SQLException {
        List<ChangedRow> rows = new ArrayList<>();
        for (Target target : targets) {
            BoundTable table = target.replicatedTable();
            if (table == null) {
                continue;
            }
            List<@Nullable Object> parameters = new ArrayList<>();
            String sql = "SELECT " + table.getRowLookup().outputs() + ", " + INPUT + "1 FROM " + table.getRowSource()
                    + ", " + formatJoin(target, parameters);
            rows.addAll(dialect.getSession()
                    .queryList(
                            sql,
                            result -> {
                                byte[] image = table.getRowDecoder().mapRow(result);
                                KeyCascade cascade = cascades.get(
                                        result.getInt(table.getTable().columns().size() + 1));
                                return new ChangedRow(
                                        table,
                                        image,
                                        cascade.computeNewKey(table, table.parseImage(image), List.of(target.path())));
                            },
                            parameters.toArray()));
        }
        return rows;
    }

    void executeUpdates() throws SQLException {
        List<RowStatements.TableStatement> statements = new ArrayList<>();
        for (Target target : targets.reversed()) {
            List<String> columns = target.path().columns();
            List<@Nullable Object> parameters = new ArrayList<>();
            String assignments = SqlText.joinEach(
                    target.changedPositions(),
                    ", ",
                    position -> SqlText.quoteName(columns.get(position)) + " = " + INPUT + (2 * position + 3));
            String sql = dialect.getLocalValueSyntax().formatUpdatePrefix(target.table()) + " SET " + assignments
                    + " FROM " + formatJoin(target, parameters);
            statements.add(new RowStatements.TableStatement(target.replicatedTable(), sql, parameters));
        }
        dialect.getRowStatements().executeTogether(statements);
    }

    /** The input has the index of the cascade, and then the old and the new value of each column of the path. */
    private String formatJoin(Target target, List<@Nullable Object> parameters) {
        LocalTable table = target.table();
        List<LocalColumn> columns =
                target.path().columns().stream().map(table::getColumn).toList();
        String values = SqlText.joinRange(
                cascades.size(),
                ", ",
                index -> "(" + index + ", "
                        + SqlText.joinRange(
                                columns.size(),
                                ", ",
                                position -> cascades.get(index)
                                        .formatOldAndNewValue(
                                                columns.get(position),
                                                target.path().rootColumns().get(position),
                                                parameters))
                        + ")");
        String names = SqlText.joinRange(
                2 * columns.size() + 1, ", ", index -> "column" + (index + 1) + " AS " + INPUT + (index + 1));
        // In SQLite, coalesce removes the input's affinity, so that it is compared as a parameter would be.
        String condition = SqlText.joinRange(
                columns.size(),
                " AND ",
                position -> SqlText.quoteName(columns.get(position).name()) + " "
                        + columns.get(position).equalityOperator() + " coalesce(" + INPUT + (2 * position + 2)
                        + ", NULL)");
        return "(SELECT " + names + " FROM (VALUES " + values + ") v) " + INPUT + " WHERE " + condition;
    }
}
