package dev.slicerelay.rules;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.SourceTable.Index;
import dev.slicerelay.rules.SourceTable.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the {@link Schema} of the tables that rules and references reach, and refuses what it cannot replicate. */
final class SchemaBuilder {
    private final Catalog catalog;
    private final ExcludedColumns excluded;
    private final Map<Long, Origin> origins = new HashMap<>();
    private final Map<String, String> officeTableNames = new HashMap<>();
    private final List<Long> tableIds;
    private final List<Reference> references;

    /** {@code ruleLines} has the line of a rule for the id of each table that has one. */
    SchemaBuilder(Catalog catalog, ExcludedColumns excluded, Map<Long, Integer> ruleLines) {
        this.catalog = catalog;
        this.excluded = excluded;
        ruleLines.forEach((id, line) -> origins.put(id, new Origin(line, "")));
        // Sorting by id makes the order of the tables independent of their names and of the order of the rules.
        List<Long> roots = ruleLines.keySet().stream().sorted().toList();
        tableIds = ComponentFinder.findComponents(roots, this::visitTable).stream()
                .flatMap(List::stream)
                .toList();
        references = tableIds.stream()
                .flatMap(id -> catalog.getTable(id).references().stream())
                .toList();
    }

    /** Returns the index of {@code table}, or -1 if it is not replicated. */
    int getTableIndex(SourceTable table) {
        return tableIds.indexOf(table.id());
    }

    int getForeignKeyIndex(Reference reference) {
        return references.indexOf(reference);
    }

    int getColumnIndex(SourceTable table, int columnId) {
        return (int) getIncludedColumns(table)
                .takeWhile(column -> column.id() != columnId)
                .count();
    }

    /** Returns the replicated tables, followed by the key of {@code offices} if that table is not among them. */
    Schema buildSchema(SourceTable offices, SourceColumn officeId) {
        List<Table> tables = new ArrayList<>();
        tableIds.forEach(id -> tables.add(buildTable(catalog.getTable(id))));
        if (getTableIndex(offices) < 0) {
            tables.add(new Table(
                    offices.id(),
                    offices.namespace(),
                    offices.name(),
                    List.of(officeId.replicated()),
                    List.of(0),
                    List.of(),
                    List.of()));
        }
        return new Schema(
                catalog.id(),
                tables,
                references.stream().map(this::buildForeignKey).toList());
    }

    SourceColumn getOfficeIdColumn(SourceTable offices, int line) {
        Origin origin = new Origin(line, "");
        requireCapturable(offices, origin);
        List<Integer> key = chooseKey(offices);
        if (key.size() != 1) {
            throw origin.createError(
                    offices,
                    "has the key " + offices.getColumnNames(key)
                            + ", but an office id is one column; name a table with a single integer, text or uuid key column");
        }
        SourceColumn column = offices.getColumn(key.getFirst());
        if (!isOfficeIdType(column)) {
            throw origin.createError(
                    offices,
                    "has the key column " + column.name() + " of type "
                            + column.type().name()
                            + ", which cannot be an office id; change it to an integer type, numeric(p, 0), text or uuid");
        }
        return column;
    }

    /** Returns whether a relay can derive the value's cast to text, which identifies the office, from its image. */
    private static boolean isOfficeIdType(SourceColumn column) {
        SourceType type = column.type();
        return switch (column.replicated().kind()) {
            case INTEGER, DECIMAL -> true;
            case NUMERIC -> column.replicated().sqlType().endsWith(",0)");
            default ->
                type.isString()
                        || type.name().equals("uuid")
                        || !type.enumLabels().isEmpty();
        };
    }

    /** Removes the padding of a character(n) that references text, because SQLite would find no parent for it. */
    Column buildColumn(SourceTable table, SourceColumn source) {
        Column column = source.replicated();
        boolean referencesText = column.kind() == ValueKind.PADDED_TEXT
                && table.references().stream()
                        .filter(key -> key.childColumnIds().contains(column.id()))
                        .anyMatch(key ->
                                getParentColumn(key, key.childColumnIds().indexOf(column.id()))
                                                .type()
                                                .getKind()
                                        == ValueKind.TEXT);
        return referencesText
                ? new Column(column.id(), column.name(), column.kind(), 0, PostgresText.UNPADDED_TYPE, column.notNull())
                : column;
    }

    /** Validates a table and returns the ids of its parents. */
    private List<Long> visitTable(long tableId) {
        SourceTable table = catalog.getTable(tableId);
        Origin origin = requireNonNull(origins.get(tableId));
        requireCapturable(table, origin);
        requireDistinctOfficeNames(table, origin);
        requireStableValues(table, origin);
        excluded.requireInheritedExcluded(catalog, table);
        for (Reference key : table.references()) {
            String description = "foreign key " + key.name();
            excluded.requireIncluded(table, key.childColumnIds(), description);
            excluded.requireIncluded(catalog.getTable(key.parentId()), key.parentColumnIds(), description);
            findRefusal(table, key).ifPresent(refusal -> {
                throw origin.createError(
                        table, "has the " + description + ", which cannot be replicated exactly: " + refusal);
            });
            origins.putIfAbsent(
                    key.parentId(), new Origin(origin.line, " (referenced by " + table.getDisplayName() + ")"));
        }
        return table.references().stream().map(Reference::parentId).toList();
    }

    private Optional<String> findRefusal(SourceTable child, Reference key) {
        SourceTable parent = catalog.getTable(key.parentId());
        Set<Integer> referenced = Set.copyOf(key.parentColumnIds());
        if (parent.indexes().stream()
                .noneMatch(index -> index.unique() && referenced.equals(Set.copyOf(index.columnIds())))) {
            return Optional.of("it references one partition of " + parent.getDisplayName() + ", and "
                    + parent.getColumnNames(key.parentColumnIds())
                    + " is not unique across partitions; reference a key of the partitioned table");
        }
        return IntStream.range(0, key.childColumnIds().size())
                .mapToObj(index -> KeyCompatibility.findRefusal(
                        child.getColumn(key.childColumnIds().get(index)), getParentColumn(key, index)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private SourceColumn getParentColumn(Reference key, int index) {
        return catalog.getTable(key.parentId()).getColumn(key.parentColumnIds().get(index));
    }

    private static void requireCapturable(SourceTable table, Origin origin) {
        if (table.refusal() != null) {
            throw origin.createError(table, table.refusal());
        }
        // A foreign key ignores inheritance children, so a table that is only referenced needs just its own rows.
        if (table.inherited() && origin.note.isEmpty()) {
            throw origin.createError(
                    table,
                    "has inheritance children, across which its key is not unique; convert it to"
                            + " declarative partitioning, or write rules for the child tables only");
        }
        if (table.getCandidateKeys().isEmpty()) {
            throw origin.createError(
                    table,
                    "has neither a primary key nor a NOT NULL unique key; add one with ALTER TABLE "
                            + table.getDisplayName() + " ADD PRIMARY KEY (...)");
        }
    }

    private void requireStableValues(SourceTable table, Origin origin) {
        getIncludedColumns(table)
                .filter(column -> column.type().hasObjectNames())
                .findFirst()
                .ifPresent(column -> {
                    throw origin.createError(
                            table,
                            "has the column " + column.name() + " of type "
                                    + column.type().name()
                                    + ", whose value changes without a write when an object that it names is renamed; change it to text, or list it under exclude_columns");
                });
    }

    private void requireDistinctOfficeNames(SourceTable table, Origin origin) {
        String name = Statements.foldAsciiCase(table.getDisplayName());
        if (name.startsWith("_slicerelay") || name.startsWith("sqlite_")) {
            throw origin.createError(
                    table, "starts with _slicerelay or sqlite_, which office databases reserve; rename it");
        }
        String otherTable = officeTableNames.put(name, table.getDisplayName());
        if (otherTable != null) {
            throw origin.createError(
                    table, "has the same name in SQLite as table " + otherTable + "; rename one of them");
        }
        Map<String, String> columnNames = new HashMap<>();
        getIncludedColumns(table).forEach(column -> {
            String otherColumn = columnNames.put(Statements.foldAsciiCase(column.name()), column.name());
            if (otherColumn != null) {
                throw origin.createError(
                        table,
                        "has the columns " + otherColumn + " and " + column.name()
                                + ", which have the same name in SQLite; rename or exclude one of them");
            }
        });
    }

    private List<Integer> chooseKey(SourceTable table) {
        List<List<Integer>> candidates = table.getCandidateKeys();
        List<Integer> key = candidates.stream()
                .filter(columnIds -> areIncluded(table, columnIds))
                .findFirst()
                .orElseGet(candidates::getFirst);
        excluded.requireIncluded(table, key, "the table's key");
        return key;
    }

    private Table buildTable(SourceTable table) {
        List<Integer> key = getColumnIndexes(table, chooseKey(table));
        List<List<Integer>> uniqueKeys =
                getIndexes(table, true).filter(columns -> !columns.equals(key)).toList();
        List<List<Integer>> indexes = getIndexes(table, false)
                .filter(columns -> !columns.equals(key) && !uniqueKeys.contains(columns))
                .toList();
        List<Column> columns = getIncludedColumns(table)
                .map(column -> buildColumn(table, column))
                .toList();
        return new Table(table.id(), table.namespace(), table.name(), columns, key, uniqueKeys, indexes);
    }

    private Stream<List<Integer>> getIndexes(SourceTable table, boolean unique) {
        return table.indexes().stream()
                .filter(index -> index.unique() == unique)
                .map(Index::columnIds)
                .filter(columnIds -> areIncluded(table, columnIds))
                .map(columnIds -> getColumnIndexes(table, columnIds))
                .distinct();
    }

    private ForeignKey buildForeignKey(Reference key) {
        SourceTable child = catalog.getTable(key.childId());
        SourceTable parent = catalog.getTable(key.parentId());
        return new ForeignKey(
                key.name(),
                getTableIndex(child),
                getColumnIndexes(child, key.childColumnIds()),
                getTableIndex(parent),
                getColumnIndexes(parent, key.parentColumnIds()));
    }

    private List<Integer> getColumnIndexes(SourceTable table, List<Integer> columnIds) {
        return columnIds.stream()
                .map(columnId -> getColumnIndex(table, columnId))
                .toList();
    }

    private boolean areIncluded(SourceTable table, List<Integer> columnIds) {
        return columnIds.stream().noneMatch(columnId -> excluded.containsColumn(table, columnId));
    }

    private Stream<SourceColumn> getIncludedColumns(SourceTable table) {
        return table.columns().stream().filter(column -> !excluded.containsColumn(table, column.id()));
    }

    /** The line of the rule that reaches a table and, for a table without a rule, a note that names its child. */
    private record Origin(int line, String note) {
        RulesException createError(SourceTable table, String refusal) {
            return new RulesException(line, "table " + table.getDisplayName() + note + " " + refusal);
        }
    }
}
