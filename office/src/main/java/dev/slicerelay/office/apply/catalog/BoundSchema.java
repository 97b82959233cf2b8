package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A schema matched with the office database's catalog: its tables, and every foreign key from or to them. */
public final class BoundSchema {
    private final Schema schema;
    private final LocalCatalog catalog;
    private final List<BoundTable> tables = new ArrayList<>();
    /** For each table, the first table of its foreign key cycle, or -1 if it is in none. */
    private final int[] cycleStarts;

    private final List<LocalForeignKey> replicatedKeys = new ArrayList<>();
    private final Set<TableName> tablesWithUncheckedKeys = new LinkedHashSet<>();

    /** {@code validatedLater} selects the foreign keys that are added, with validation, before the commit. */
    public BoundSchema(
            Schema schema,
            ValueCodec codec,
            Function<Table, TableName> nameOf,
            LocalCatalog catalog,
            Predicate<ForeignKey> validatedLater) {
        this.schema = schema;
        this.catalog = catalog;

        for (Table table : schema.tables()) {
            LocalTable local = catalog.getTable(nameOf.apply(table));
            tables.add(new BoundTable(schema, tables.size(), local, codec));
            List<String> key = SqlText.getColumnNames(table, table.keyColumns());
            if (!local.hasUniqueIndex(key)) {
                throw new OfficeDatabaseException("table " + local.name()
                        + " in the office database needs a primary key or unique index on " + key);
            }
        }
        for (Reference reference : Reference.listReferences(schema)) {
            boolean enforced = bindReference(reference, codec);
            ForeignKey key = reference.getForeignKey();
            if (key.childTable() == key.parentTable() && !isKey(tables.get(key.parentTable()), key.parentColumns())) {
                // SQLite miscounts violations when one update changes both ends of a reference.
                tables.get(key.childTable()).requireChecks(Operation.UPDATE);
            }
            if (!enforced && !validatedLater.test(key)) {
                tables.get(key.childTable()).requireChecks(Operation.INSERT, Operation.UPDATE);
                tables.get(key.parentTable()).requireChecks(Operation.UPDATE, Operation.DELETE);
            }
        }
        for (LocalForeignKey key : catalog.getForeignKeys()) {
            if (!replicatedKeys.contains(key)) {
                bindLocalKey(key);
            }
        }
        cycleStarts = ForeignKeyCycles.findCycleStarts(schema);
        ForeignKeyCycles.requireDeferrableCycles(replicatedKeys);
    }

    public Schema getSchema() {
        return schema;
    }

    public List<BoundTable> getTables() {
        return tables;
    }

    public BoundTable getTable(int table) {
        return tables.get(table);
    }

    /** Returns a number that the tables of one foreign key cycle share, or -1 for a table in no cycle. */
    public int getCycle(int table) {
        return cycleStarts[table];
    }

    /** Returns the declared foreign keys that the source has too. */
    public List<LocalForeignKey> getReplicatedKeys() {
        return replicatedKeys;
    }

    /** Returns the tables with a foreign key that only a local trigger or default can make a delivery violate. */
    public Set<TableName> getTablesWithUncheckedKeys() {
        return tablesWithUncheckedKeys;
    }

    /** Returns the declared foreign keys, local ones included, that {@code operation} on {@code table} can violate.
     *
     * @param changedColumns the columns that an update writes, or null for all
     */
    public List<LocalForeignKey> listViolableKeys(
            BoundTable table, Operation operation, @Nullable BitSet changedColumns) {
        // A local column may be generated from any other.
        Predicate<List<String>> isWritten = names -> findColumns(table, names).stream()
                .anyMatch(column -> !table.getTable().keyColumns().contains(column)
                        && (column < 0 || changedColumns == null || changedColumns.get(column)));
        TableName name = table.getLocal().name();
        return switch (operation) {
            case INSERT -> catalog.getForeignKeysFrom(name);
            case DELETE -> catalog.getForeignKeysTo(name);
            case UPDATE ->
                Stream.concat(
                                catalog.getForeignKeysFrom(name).stream()
                                        .filter(key -> isWritten.test(key.childColumns())),
                                catalog.getForeignKeysTo(name).stream()
                                        .filter(key -> isWritten.test(key.parentColumns())))
                        .toList();
        };
    }

    /** Returns whether the office database enforces the foreign key. */
    private boolean bindReference(Reference reference, ValueCodec codec) {
        ForeignKey key = reference.getForeignKey();
        BoundTable child = tables.get(key.childTable());
        BoundTable parent = tables.get(key.parentTable());
        List<Integer> parentColumns =
                isKey(parent, key.parentColumns()) ? parent.getTable().keyColumns() : key.parentColumns();
        List<Integer> childColumns = parentColumns.stream()
                .map(column -> key.childColumns().get(key.parentColumns().indexOf(column)))
                .toList();
        List<LocalForeignKey> declared = catalog
                .getForeignKeysTo(parent.getLocal().name())
                .stream()
                .filter(local ->
                        catalog.isSameTable(local.child(), child.getLocal().name())
                                && pairColumns(
                                                findColumns(child, local.childColumns()),
                                                findColumns(parent, local.parentColumns()))
                                        .equals(pairColumns(childColumns, parentColumns)))
                .toList();
        replicatedKeys.addAll(declared);
        child.getParentLinks()
                .add(new ParentLink(
                        parent.getTable().getDisplayName(),
                        reference,
                        createLookup("1", parent, parentColumns, child, childColumns)));
        List<Integer> childKey = child.getTable().keyColumns();
        RowMapper<byte[]> keyDecoder = codec.createDecoder(schema, child.getIndex(), childKey);
        addChildLink(
                parent,
                new ChildLink(
                        reference,
                        ignorePadding(createLookup(
                                SqlText.joinEach(childKey, ", ", child::getSqlColumn),
                                child,
                                childColumns,
                                parent,
                                parentColumns)),
                        result -> Labels.formatLabel(child.getTable(), keyDecoder.mapRow(result)),
                        createSuccessorLookup(parent, parentColumns),
                        declared.stream().allMatch(LocalForeignKey::defersDelete),
                        declared.stream().allMatch(LocalForeignKey::defersUpdate)));
        return declared.stream().anyMatch(LocalForeignKey::enforced);
    }

    private void bindLocalKey(LocalForeignKey key) {
        LocalTable localChild = catalog.findTable(key.child());
        LocalTable localParent = catalog.findTable(key.parent());
        if (localChild == null || localParent == null || !localParent.hasUniqueIndex(key.parentColumns())) {
            // SQLite accepts such a foreign key, and fails the statements that it affects.
            return;
        }
        BoundTable child = findBoundTable(localChild);
        if (child != null && !findColumns(child, key.childColumns()).contains(-1)) {
            List<Lookup.Match> matches = matchLocalColumns(
                    localParent, "", key.parentColumns(), child, findColumns(child, key.childColumns()));
            child.getParentLinks()
                    .add(new ParentLink(
                            key.parent().toString(),
                            null,
                            new Lookup("1", key.parent().toSql(), matches, false)));
        } else {
            tablesWithUncheckedKeys.add(key.child());
        }
        BoundTable parent = findBoundTable(localParent);
        if (parent != null) {
            addChildLink(parent, createLocalChildLink(key, localChild, parent));
        }
    }

    private static ChildLink createLocalChildLink(LocalForeignKey key, LocalTable child, BoundTable parent) {
        List<String> labelColumns = child.getPrimaryKey().isEmpty() ? key.childColumns() : child.getPrimaryKey();
        String outputs = SqlText.joinEach(labelColumns, ", ", column -> "c." + SqlText.quoteName(column));
        RowMapper<String> labelMapper = result -> {
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= labelColumns.size(); column++) {
                values.add(result.getString(column));
            }
            return Labels.formatLabel(child.name().toString(), values);
        };
        String from = key.child().toSql() + " c";
        List<Integer> columns = findColumns(parent, key.parentColumns());
        List<Lookup.Match> matches;
        if (columns.contains(-1)) {
            // The referenced column is a local one, so images do not have its value.
            columns = parent.getTable().keyColumns();
            from += " JOIN " + parent.getSqlName() + " p ON " + key.formatJoin("p");
            matches = matchLocalColumns(
                    parent.getLocal(), "p.", SqlText.getColumnNames(parent.getTable(), columns), parent, columns);
        } else {
            matches = matchLocalColumns(child, "c.", key.childColumns(), parent, columns);
        }
        return new ChildLink(
                null,
                new Lookup(outputs, from, matches, false),
                labelMapper,
                createSuccessorLookup(parent, columns),
                false,
                key.defersUpdate());
    }

    private static void addChildLink(BoundTable parent, ChildLink link) {
        parent.getChildLinks().add(link);
        if (!link.defersDelete()) {
            parent.requireChecks(Operation.DELETE);
        }
        if (!link.defersUpdate() && link.successorLookup() != null) {
            parent.requireChecks(Operation.UPDATE);
        }
    }

    /** Returns the lookup of a row of {@code searched} by values of a row of {@code input}. */
    private static Lookup createLookup(
            String outputs,
            BoundTable searched,
            List<Integer> searchedColumns,
            BoundTable input,
            List<Integer> inputColumns) {
        List<Lookup.Match> matches = new ArrayList<>();
        for (Lookup.Match own : searched.matchColumns(searchedColumns)) {
            int valueIndex = inputColumns.get(matches.size());
            Column value = input.getTable().columns().get(valueIndex);
            matches.add(new Lookup.Match(
                    own.expression(),
                    own.castType(),
                    valueIndex,
                    value,
                    value.kind() != own.valueColumn().kind()));
        }
        return new Lookup(outputs, searched.getSqlName(), matches, false);
    }

    /** A varchar that references a character(n) may have trailing spaces that the comparison ignores. */
    private static Lookup ignorePadding(Lookup children) {
        List<Lookup.Match> matches = children.matches().stream()
                .map(match -> match.normalized() && match.valueColumn().kind() == ValueKind.PADDED_TEXT
                        ? new Lookup.Match(
                                "rtrim(" + match.expression() + ")",
                                match.castType(),
                                match.valueIndex(),
                                match.valueColumn(),
                                true)
                        : match)
                .toList();
        return new Lookup(children.outputs(), children.from(), matches, children.locking());
    }

    private static @Nullable Lookup createSuccessorLookup(BoundTable table, List<Integer> columns) {
        return isKey(table, columns) ? null : createLookup("1", table, columns, table, columns);
    }

    private static List<Lookup.Match> matchLocalColumns(
            LocalTable searched, String qualifier, List<String> names, BoundTable input, List<Integer> inputColumns) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Lookup.Match(
                        qualifier + SqlText.quoteName(names.get(index)),
                        searched.getColumn(names.get(index)).castType(),
                        inputColumns.get(index),
                        input.getTable().columns().get(inputColumns.get(index)),
                        false))
                .toList();
    }

    private static boolean isKey(BoundTable table, List<Integer> columns) {
        return Set.copyOf(columns).equals(Set.copyOf(table.getTable().keyColumns()));
    }

    /** Returns the index of each named column, or -1 for a local column. */
    private static List<Integer> findColumns(BoundTable table, List<String> names) {
        List<String> replicated =
                table.getTable().columns().stream().map(Column::name).toList();
        return names.stream()
                .map(name -> table.getLocal().findIndex(replicated, name))
                .toList();
    }

    private static Set<List<Integer>> pairColumns(List<Integer> childColumns, List<Integer> parentColumns) {
        return IntStream.range(0, childColumns.size())
                .mapToObj(index -> List.of(childColumns.get(index), parentColumns.get(index)))
                .collect(Collectors.toSet());
    }

    private @Nullable BoundTable findBoundTable(LocalTable local) {
        return tables.stream()
                .filter(table -> table.getLocal().name().equals(local.name()))
                .findFirst()
                .orElse(null);
    }
}
