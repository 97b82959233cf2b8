package dev.slicerelay.rules;

import dev.slicerelay.model.Schema;
import java.util.List;

/**
 * The rules compiled against one state of the source catalog: everything that defines the slices, except the rows.
 *
 * @param id equal for two definitions exactly when a store built under one is valid under the other
 * @param schema the captured tables
 * @param officesTable the table whose single key column is the office id
 * @param officesTableReplicated false if no rule or reference reaches the offices table. It is then the last table of
 *     {@code schema}, with only its key column and no foreign key.
 */
public record Definition(long id, Schema schema, int officesTable, boolean officesTableReplicated, List<Rule> rules) {
    public Definition {
        rules = List.copyOf(rules);
    }

    /** Returns the tables that exist at offices, which have the same indexes as in {@link #schema}. */
    public Schema getOfficeSchema() {
        return officesTableReplicated
                ? schema
                : new Schema(schema.catalogId(), schema.tables().subList(0, officesTable), schema.foreignKeys());
    }
}
