package dev.slicerelay.rules;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rules compiled against one state of the source catalog: everything that defines the slices, except the rows.
 *
 * @param id equal for two definitions exactly when they differ at most in unique keys, indexes and the order of the rules
 * @param schema the captured tables
 * @param officesTable the table whose single key column is the office id
 * @param officesTableReplicated false if no rule or reference reaches the offices table. It is then the last table of
 *     {@code schema}, with only its key column and no foreign key.
 */
public record Definition(long id, Schema schema, int officesTable, boolean officesTableReplicated, List<Rule> rules) {
    private static final Duration CONTINUOUS_CLOCK_PERIOD = Duration.ofSeconds(15);

    public Definition {
        rules = List.copyOf(rules);
    }

    public Table getOfficesTable() {
        return schema.getTable(officesTable);
    }

    public Column getOfficeIdColumn() {
        return getOfficesTable().columns().get(getOfficesTable().keyColumns().getFirst());
    }

    /** Returns the period at whose multiples the time windows need a horizon, on an idle source too. It is zero without a window. */
    public Duration computeClockPeriod() {
        return rules.stream()
                .flatMap(rule -> rule.listTimeBounds().stream())
                .map(bound -> bound.changesDaily() ? Duration.ofDays(1) : CONTINUOUS_CLOCK_PERIOD)
                .min(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** Returns the table whose selected rows {@code link} starts from. */
    public int getSourceTable(Rule.LinkSelector link) {
        ForeignKey key = schema.foreignKeys().get(link.foreignKey());
        return link instanceof Rule.ChildOf ? key.parentTable() : key.childTable();
    }

    /** Returns the tables that exist at offices, which have the same indexes as in {@link #schema}. */
    public Schema getOfficeSchema() {
        List<Table> tables =
                officesTableReplicated ? schema.tables() : schema.tables().subList(0, officesTable);
        return new Schema(schema.catalogId(), SourceReceipts.renameReceiptTable(tables), schema.foreignKeys());
    }

    /** Returns the source's own tables among those that exist at offices. */
    public List<Table> listDeliveredTables() {
        return getOfficeSchema().tables().stream()
                .filter(table -> !ReceiptTable.isReceiptTable(table))
                .toList();
    }

    /** Returns the distinct rules, in an order that does not depend on the rules file. */
    public List<Rule> listCanonicalRules() {
        Map<String, Rule> sorted = new TreeMap<>();
        rules.forEach(
                rule -> sorted.putIfAbsent(rule.table() + " " + rule.selector() + rule.getFilterSignature(), rule));
        return List.copyOf(sorted.values());
    }
}
