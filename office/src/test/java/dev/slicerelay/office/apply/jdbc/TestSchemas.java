package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.ArrayList;
import java.util.List;

/** Builds schemas from a compact notation. */
public final class TestSchemas {
    /** Kinds form a tree, a store and its manager form a cycle, and labels reference a unique key of products. */
    public static final Schema SHOP = parseSchema(
            "kind: id bigint; name text; parent_id bigint > kind.id",
            "product: id bigint; code text unique; name text; kind_id bigint > kind.id",
            "price: id bigint; product_id bigint > product.id; amount numeric(10,2)",
            "label: id bigint; code text > product.code",
            "store: id bigint; name text; manager_id bigint > staff.id",
            "staff: id bigint; name text; store_id bigint > store.id");

    private TestSchemas() {}

    /**
     * Parses tables of the form {@code name[#id]: column[#id] type [key] [unique] [required] [> table.column]; ...}. Ids
     * default to positions, and the key to the first column.
     */
    public static Schema parseSchema(String... definitions) {
        List<Table> tables = new ArrayList<>();
        for (String definition : definitions) {
            tables.add(parseTable(definition, tables.size() + 1));
        }
        List<ForeignKey> keys = new ArrayList<>();
        for (int table = 0; table < definitions.length; table++) {
            String[] columns = definitions[table].split("; ", -1);
            for (int column = 0; column < columns.length; column++) {
                String[] parts = columns[column].split(" > ", -1);
                if (parts.length > 1) {
                    String[] target = parts[1].split("\\.", -1);
                    int parent = findTable(tables, target[0]);
                    int parentColumn = tables.get(parent).columns().stream()
                            .map(Column::name)
                            .toList()
                            .indexOf(target[1]);
                    keys.add(
                            new ForeignKey("key" + keys.size(), table, List.of(column), parent, List.of(parentColumn)));
                }
            }
        }
        return new Schema(1, tables, keys);
    }

    static int findTable(List<Table> tables, String name) {
        return tables.stream().map(Table::name).toList().indexOf(name);
    }

    private static Table parseTable(String definition, int position) {
        String[] parts = definition.split(": ", 2);
        List<Column> columns = new ArrayList<>();
        List<Integer> key = new ArrayList<>();
        List<List<Integer>> uniqueKeys = new ArrayList<>();
        for (String column : parts[1].split("; ", -1)) {
            if (column.contains(" key")) {
                key.add(columns.size());
            }
            if (column.contains(" unique")) {
                uniqueKeys.add(List.of(columns.size()));
            }
            String[] words =
                    column.replaceAll(" (key|unique|required|> .*)", "").split(" ", 2);
            ValueKind kind = findKind(words[1]);
            columns.add(new Column(
                    parseId(words[0], columns.size() + 1),
                    stripId(words[0]),
                    kind,
                    kind == ValueKind.DECIMAL ? 2 : 0,
                    words[1],
                    column.contains(" required")));
        }
        return new Table(
                parseId(parts[0], position),
                "public",
                stripId(parts[0]),
                columns,
                key.isEmpty() ? List.of(0) : key,
                uniqueKeys,
                List.of());
    }

    private static int parseId(String name, int defaultId) {
        return name.contains("#") ? Integer.parseInt(name.substring(name.indexOf('#') + 1)) : defaultId;
    }

    private static String stripId(String name) {
        return name.replaceAll("#.*", "");
    }

    private static ValueKind findKind(String type) {
        return switch (type) {
            case "smallint", "integer", "bigint" -> ValueKind.INTEGER;
            case "boolean" -> ValueKind.BOOLEAN;
            case "real" -> ValueKind.REAL;
            case "double precision" -> ValueKind.DOUBLE;
            case "numeric(10,2)", "numeric(15,2)" -> ValueKind.DECIMAL;
            case "numeric", "numeric(20,2)" -> ValueKind.NUMERIC;
            case "decimal" -> ValueKind.AMOUNT;
            case "date" -> ValueKind.DATE;
            case "time without time zone", "time(0) without time zone" -> ValueKind.TIME;
            case "timestamp without time zone" -> ValueKind.TIMESTAMP;
            case "timestamp with time zone" -> ValueKind.TIMESTAMPTZ;
            case "character(3)", "character(5)" -> ValueKind.PADDED_TEXT;
            case "bytea" -> ValueKind.BYTES;
            default -> ValueKind.TEXT;
        };
    }
}
