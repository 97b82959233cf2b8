package dev.slicerelay.rules;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Table;
import java.util.List;

/** The source's table that offices know as {@link ReceiptTable}. */
public final class SourceReceipts {
    private static final String NAMESPACE = "slicerelay";
    private static final String NAME = "receipt";

    public static final String QUALIFIED_NAME = NAMESPACE + "." + NAME;

    private SourceReceipts() {}

    public static boolean isReceiptTable(String namespace, String name) {
        return NAME.equals(name) && NAMESPACE.equals(namespace);
    }

    /** Returns {@code tables} with the name that the table of receipts has at offices. */
    static List<Table> renameReceiptTable(List<Table> tables) {
        return tables.stream()
                .map(table -> isReceiptTable(table.namespace(), table.name())
                        ? copyReceiptTable(table, ReceiptTable.NAMESPACE, ReceiptTable.NAME, table.columns())
                        : table)
                .toList();
    }

    public static Table copyReceiptTable(Table table, String namespace, String name, List<Column> columns) {
        return new Table(table.id(), namespace, name, columns, table.keyColumns(), List.of(), List.of());
    }
}
