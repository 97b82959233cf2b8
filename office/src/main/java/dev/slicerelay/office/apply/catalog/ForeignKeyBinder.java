package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.ParentLink;
import dev.slicerelay.office.apply.catalog.BoundTable.Referrer;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds to each {@link BoundTable} the links of the source's and the office's foreign keys, and requires checks for the
 * operations that the office database would not check by itself.
 */
final class ForeignKeyBinder {
    private final Schema schema;
    private final ValueCodec codec;
    private final LocalCatalog catalog;
    private final List<BoundTable> tables;
    private final List<LocalForeignKey> replicatedKeys = new ArrayList<>();
    private final Set<TableName> tablesWithUncheckedKeys = new LinkedHashSet<>();

    /** See {@link BoundSchema#getReplicatedKeys} and {@link BoundSchema#getTablesWithUncheckedKeys}. */
    record BoundKeys(List<LocalForeignKey> replicatedKeys, Set<TableName> tablesWithUncheckedKeys) {}

    ForeignKeyBinder(Schema schema, ValueCodec codec, LocalCatalog catalog, List<BoundTable> tables) {
        this.schema = schema;
        this.codec = codec;
        this.catalog = catalog;
        this.tables = tables;
    }

    BoundKeys bindForeignKeys(Predicate<ForeignKey> validatedLater) {
        for (Reference reference : Reference.listReferences(schema)) {
            boolean enforced = bindReference(reference);
            ForeignKey key = reference.getForeignKey();
            if (!key.enforced()) {
                continue;
            }
            if (key.childTable() == key.parentTable() && !isKey(tables.get(key.parentTable()), key.parentColumns())) {
                // SQLite miscounts violations when one update changes both ends of a reference.
                tables.get(key.childTable()).requireChecks(Operation.UPDATE);
            }
            if (!enforced && !validatedLater.test(key)) {
                tables.get(key.childTable()).requireChecks(Operation.INSERT, Operation.UPDATE);
                tables.get(key.parentTable()).requireChecks(Operation.UPDATE, Operation.DELETE);
            }
        }
        Set<LocalForeignKey> boundKeys = new HashSet<>(replicatedKeys);
        for (LocalForeignKey key : catalog.getForeignKeys()) {
            if (!boundKeys.contains(key)) {
                bindLocalKey(key);
            }
        }
        for (BoundTable table : tables) {
            // The children in local tables come last.
            table.getChildLinks().sort(Comparator.comparing(link -> link.referrer() == Referrer.LOCAL_TABLE));
        }
        return new BoundKeys(replicatedKeys, tablesWithUncheckedKeys);
    }

    /** Returns whether the office database enforces the foreign key. */
    private boolean bindReference(Reference reference) {
        ForeignKey key = reference.getForeignKey();
        BoundTable child = tables.get(key.childTable());
        BoundTable parent = tables.get(key.parentTable());
        List<Integer> parentColumns =
                isKey(parent, key.parentColumns()) ? parent.getTable().keyColumns() : key.parentColumns();
        List<Integer> childColumns = parentColumns.stream()
                .map(column -> key.childColumns().get(key.parentColumns().indexOf(column)))
                .toList();
        List<LocalForeignKey> declared = catalog
                .getForeignKeysFrom(child.getLocal().name())
                .stream()
                .filter(local -> key.enforced()
                        && !reference.foldsCase()
                        && catalog.isSameTable(local.parent(), parent.getLocal().name())
                        && pairColumns(
                                        child.findColumns(local.childColumns()),
                                        parent.findColumns(local.parentColumns()))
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
                        Referrer.REPLICATED_COLUMNS,
                        ignorePadding(createLookup(
                                SqlText.joinEach(
                                        child.matchColumns(childKey),
                                        ", ",
                                        match -> codec.formatOutput(match.valueColumn(), match.expression())),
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
        BoundTable child = listBoundTables(localChild).findFirst().orElse(null);
        if (child != null
                && child.getLocal().name().equals(localChild.name())
                && !child.findColumns(key.childColumns()).contains(-1)
                && catalog.isReadable(localParent.name())) {
            List<Lookup.Match> matches = matchLocalColumns(
                    localParent, "", key.parentColumns(), child, child.findColumns(key.childColumns()));
            child.getParentLinks()
                    .add(new ParentLink(
                            key.parent().toString(),
                            null,
                            new Lookup("1", localParent.formatRowSource(), matches, false)));
        } else {
            tablesWithUncheckedKeys.add(key.child());
        }
        for (BoundTable parent : listBoundTables(localParent).toList()) {
            // The database refuses a write that a child in an unreadable table prevents.
            if (catalog.isReadable(localChild.name())
                    || (!key.actions().isEmpty()
                            && !catalog.canGuardActions(parent.getLocal().name()))) {
                new LocalChildLinks(codec, key, localChild, child, parent)
                        .listLinks()
                        .forEach(link -> addChildLink(parent, link));
            }
        }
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
                    own.localColumn(),
                    valueIndex,
                    value,
                    value.kind() != own.valueColumn().kind()));
        }
        return new Lookup(outputs, searched.getRowSource(), matches, false);
    }

    /** A varchar that references a character(n) may have trailing spaces that the comparison ignores. */
    private static Lookup ignorePadding(Lookup children) {
        List<Lookup.Match> matches = children.matches().stream()
                .map(match -> match.normalized() && match.valueColumn().kind() == ValueKind.PADDED_TEXT
                        ? new Lookup.Match(
                                "rtrim(" + match.expression() + ")",
                                match.localColumn(),
                                match.valueIndex(),
                                match.valueColumn(),
                                true)
                        : match)
                .toList();
        return new Lookup(children.outputs(), children.from(), matches, children.locking());
    }

    static @Nullable Lookup createSuccessorLookup(BoundTable table, List<Integer> columns) {
        return isKey(table, columns) ? null : createLookup("1", table, columns, table, columns);
    }

    static List<Lookup.Match> matchLocalColumns(
            LocalTable searched, String qualifier, List<String> names, BoundTable input, List<Integer> inputColumns) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Lookup.Match(
                        qualifier + SqlText.quoteName(names.get(index)),
                        searched.getColumn(names.get(index)),
                        inputColumns.get(index),
                        input.getTable().columns().get(inputColumns.get(index)),
                        false))
                .toList();
    }

    private static Set<List<Integer>> pairColumns(List<Integer> childColumns, List<Integer> parentColumns) {
        return IntStream.range(0, childColumns.size())
                .mapToObj(index -> List.of(childColumns.get(index), parentColumns.get(index)))
                .collect(Collectors.toSet());
    }

    private Stream<BoundTable> listBoundTables(LocalTable local) {
        return tables.stream()
                .filter(table -> catalog.sharesRows(table.getLocal().name(), local.name()));
    }

    static boolean isKey(BoundTable table, List<Integer> columns) {
        return Set.copyOf(columns).equals(Set.copyOf(table.getTable().keyColumns()));
    }
}
