package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlText;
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
