package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.KeyCompatibility;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Refuses a table that cannot be replicated exactly, at the line of the rule that reaches it. */
final class TableValidator {
    private final Catalog catalog;
    private final ExcludedColumns excluded;
    private final int moneyFractionDigits;
    private final ToIntFunction<Reference> getDeclarationLine;
    private final Refusals refusals;
    private final Map<Long, Origin> origins = new HashMap<>();
    private final Map<String, String> officeTableNames = new HashMap<>();

    /** {@code ruleLines} has the line of a rule for the id of each table that has one. */
    TableValidator(
            Catalog catalog,
            ExcludedColumns excluded,
            Map<Long, Integer> ruleLines,
            int moneyFractionDigits,
            ToIntFunction<Reference> getDeclarationLine,
            Refusals refusals) {
        this.getDeclarationLine = getDeclarationLine;
        this.refusals = refusals;
        this.moneyFractionDigits = moneyFractionDigits;
        this.catalog = catalog;
        this.excluded = excluded;
        ruleLines.forEach((id, line) -> origins.put(id, new Origin(line, "")));
    }

    /** Validates a table that has a rule or is the parent of a validated one, and returns the ids of its parents. */
    List<Long> validateTable(long tableId) {
        SourceTable table = catalog.getTable(tableId);
        Origin origin = requireNonNull(origins.get(tableId));
        requireCapturable(table, origin);
        requireDistinctOfficeNames(table, origin);
        requireReplicableTypes(table, origin);
        refusals.runStep(() -> excluded.requireInheritedExcluded(catalog, table));
        for (Reference key : table.references()) {
            String description = key.formatDescription();
            refusals.runStep(() ->
                    excluded.requireIncluded(catalog.getTable(key.parentId()), key.parentColumnIds(), description));
            findRefusal(table, key)
                    .ifPresent(
                            refusal -> refusals.addError(
                                    (key.declared() ? new Origin(getDeclarationLine.applyAsInt(key), "") : origin)
                                            .createError(
                                                    table,
                                                    "has the " + description + ", which cannot be replicated exactly: "
                                                            + refusal
                                                            + (key.declared()
                                                                    ? ", or name other columns or parent_columns"
                                                                    : ", or list the key under references with follow: false"))));
            origins.putIfAbsent(
                    key.parentId(), new Origin(origin.line, " (referenced by " + table.getDisplayName() + ")"));
        }
        return table.references().stream().map(Reference::parentId).toList();
    }

    /** Refuses a validated table that has lost its key, which a migration may be about to replace. */
    void requireKey(long tableId) {
        SourceTable table = catalog.getTable(tableId);
        if (table.getCandidateKeys().isEmpty() && table.refusal() == null) {
            refusals.addError(
                    requireNonNull(origins.get(tableId))
                            .createError(
                                    table,
                                    "no longer has a primary key or a NOT NULL unique key; add one, or run init to replicate the table without a key"));
        }
    }

    SourceColumn getOfficeIdColumn(SourceTable offices, int line) {
        Origin origin = new Origin(line, "");
        requireCapturable(offices, origin);
        if (offices.refusal() != null) {
            throw origin.createError(offices, offices.refusal());
        }
        List<Integer> key = excluded.chooseKey(offices);
        if (key.size() != 1) {
            throw origin.createError(
                    offices,
                    (key.isEmpty() ? "has no key" : "has the key " + offices.getColumnNames(key))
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
                type.isComparableText()
                        || type.name().equals("uuid")
                        || !type.enumLabels().isEmpty();
        };
    }

    private Optional<String> findRefusal(SourceTable child, Reference key) {
        SourceTable parent = catalog.getTable(key.parentId());
        Set<Integer> referenced = Set.copyOf(key.parentColumnIds());
        if (!key.declared()
                && parent.indexes().stream()
                        .noneMatch(index -> index.unique() && referenced.equals(Set.copyOf(index.columnIds())))) {
            return Optional.of("it references one partition of " + parent.getDisplayName() + ", and "
                    + parent.getColumnNames(key.parentColumnIds())
                    + " is not unique across partitions; reference a key of the partitioned table");
        }
        return IntStream.range(0, key.childColumnIds().size())
                .mapToObj(index -> KeyCompatibility.findRefusal(
                        child.getColumn(key.childColumnIds().get(index)), catalog.getParentColumn(key, index)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private void requireCapturable(SourceTable table, Origin origin) {
        if (table.refusal() != null) {
            refusals.addError(origin.createError(table, table.refusal()));
        }
        // A foreign key ignores inheritance children, so a table that is only referenced needs just its own rows.
        if (table.inherited() && origin.note.isEmpty()) {
            refusals.addError(origin.createError(
                    table,
                    "has inheritance children, across which its key is not unique; convert it to"
                            + " declarative partitioning, or write rules for the child tables only"));
        }
        refusals.runStep(() -> excluded.requireIncluded(table, excluded.chooseKey(table), "the table's key"));
        if (table.getCandidateKeys().isEmpty() && table.refusal() == null) {
            refusals.runStep(() -> requireMultiset(table, origin));
        }
    }

    /** Each partition is copied by itself, so all copies of a row must be in the same one. */
    private void requireMultiset(SourceTable table, Origin origin) {
        excluded.requireIncluded(
                table,
                table.columns().stream()
                        .filter(SourceColumn::isPartitionKey)
                        .map(SourceColumn::id)
                        .toList(),
                "the partitioning of this table without a key");
        if (excluded.getIncludedColumns(table).findAny().isEmpty()) {
            throw origin.createError(table, "has no column to replicate");
        }
        if (excluded.getIncludedColumns(table)
                .anyMatch(column -> column.name().equalsIgnoreCase(SyntheticKey.COLUMN.name()))) {
            throw origin.createError(
                    table,
                    "has no key, so offices need the column name " + SyntheticKey.COLUMN.name()
                            + "; rename or exclude that column");
        }
    }

    private void requireReplicableTypes(SourceTable table, Origin origin) {
        excluded.getIncludedColumns(table)
                .forEach(column -> findTypeRefusal(column).ifPresent(refusal -> {
                    refusals.addError(origin.createError(
                            table, "has the column " + column.name() + refusal + ", or list it under exclude_columns"));
                }));
    }

    private Optional<String> findTypeRefusal(SourceColumn column) {
        SourceType type = column.type();
        if (type.parts().contains(SourceType.Part.OBJECT_NAME)) {
            return Optional.of(
                    " of type " + type.name()
                            + ", whose value changes without a write when an object that it names is renamed; change it to text");
        }
        if (type.parts().contains(SourceType.Part.LARGE_OBJECT)) {
            return Optional.of(" with values of type lo, which are only the ids of large objects; change it to bytea");
        }
        if (type.parts().contains(SourceType.Part.MONEY)
                && !MoneyText.isMoney(column.replicated())
                && moneyFractionDigits != MoneyText.C_LOCALE_FRACTION_DIGITS) {
            return Optional.of(
                    " of type " + type.name() + ", whose money would arrive with 2 fractional digits instead of "
                            + moneyFractionDigits + "; use numeric in that type");
        }
        return Optional.empty();
    }

    private void requireDistinctOfficeNames(SourceTable table, Origin origin) {
        String name = Statements.foldAsciiCase(table.getDisplayName());
        if (name.startsWith("_slicerelay") || name.startsWith("sqlite_")) {
            refusals.addError(origin.createError(
                    table, "starts with _slicerelay or sqlite_, which office databases reserve; rename it"));
        }
        String otherTable = officeTableNames.put(name, table.getDisplayName());
        if (otherTable != null) {
            refusals.addError(origin.createError(
                    table, "has the same name in SQLite as table " + otherTable + "; rename one of them"));
        }
        Map<String, String> columnNames = new HashMap<>();
        excluded.getIncludedColumns(table).forEach(column -> {
            String otherColumn = columnNames.put(Statements.foldAsciiCase(column.name()), column.name());
            if (otherColumn != null) {
                refusals.addError(origin.createError(
                        table,
                        "has the columns " + otherColumn + " and " + column.name()
                                + ", which have the same name in SQLite; rename or exclude one of them"));
            }
        });
    }

    /** The line of the rule that reaches a table and, for a table without a rule, a note that names its child. */
    private record Origin(int line, String note) {
        RulesException createError(SourceTable table, String refusal) {
            return new RulesException(line, "table " + table.getDisplayName() + note + " " + refusal);
        }
    }
}
