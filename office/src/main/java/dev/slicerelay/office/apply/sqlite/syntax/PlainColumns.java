package dev.slicerelay.office.apply.sqlite.syntax;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines columns that convert, compare and generate values as those of a table do, and that have none of its constraints. */
public final class PlainColumns {
    private final LocalTable table;
    private final SqliteTableDefinition definition;

    public PlainColumns(LocalTable table) {
        this.table = table;
        definition = new SqliteTableDefinition(table.definition());
    }

    /** Returns the affinity and the collation of {@code column}. */
    public String formatType(LocalColumn column) {
        return SqliteAffinity.fromType(column.type()) + " COLLATE "
                + SqlText.quoteName(definition.getCollation(column.name()));
    }

    /**
     * Returns conditions on these columns, one of which is true if the table's CHECK constraints, STRICT types or generated columns refuse
     * a row. They evaluate each generated column, whose expression may fail.
     */
    public List<String> listViolations() {
        List<String> conditions = new ArrayList<>();
        definition.listCheckExpressions().forEach(expression -> conditions.add("NOT " + expression));
        for (LocalColumn column : table.columns()) {
            String type = "typeof(" + SqlText.quoteName(column.name()) + ")";
            if (column.generated()) {
                conditions.add(type + (column.notNull() ? " = 'null'" : " = ''"));
            }
            if (definition.isStrict() && !column.type().equalsIgnoreCase("ANY")) {
                conditions.add(
                        type + " NOT IN ('" + SqliteTableDefinition.getStorageClass(column.type()) + "', 'null')");
            }
        }
        return conditions;
    }

    /** Returns the definitions of all columns, in which {@code rowidColumn} is the rowid. */
    public String formatColumns(@Nullable LocalColumn rowidColumn) {
        return SqlText.joinEach(
                table.columns(),
                ", ",
                column -> SqlText.quoteName(column.name()) + " "
                        + (column.equals(rowidColumn) ? "INTEGER PRIMARY KEY" : formatType(column))
                        + (column.generated() ? " " + definition.getGenerationClause(column.name()) : ""));
    }
}
