package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.KeyCompatibility;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.syntax.EntryText;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.RulesFile;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guesses undeclared references from names. Names are compared as {@link NameWords}, so
 * {@code line_items.order_id} and {@code LineItem.orderId} both lead to a table {@code orders}.
 */
public final class ReferenceSuggester {
    private static final Set<String> KEY_WORDS = Set.copyOf(NameWords.splitName("id uuid guid key fk code no number"));

    /** Names that unrelated tables share, although one of them may have it as its key. */
    private static final Set<String> GENERIC_NAMES =
            Set.copyOf(NameWords.splitName("seq seqno sequence line lineno position name value version type date"));

    private static final int MIN_COMMON_PREFIX_COUNT = 5;

    private final List<SourceTable> tables;
    /** The tables by each suffix of their words, joined without a separator. */
    private final Map<String, List<SourceTable>> tablesBySuffix = new HashMap<>();

    private final Map<String, List<SourceTable>> tablesByKeyName = new HashMap<>();

    private final Map<String, Integer> tableCountsByFirstWord = new HashMap<>();

    /** A likely reference. {@code entry} is a line for {@code references}. */
    public record Suggestion(String table, String parent, String entry) {}

    /** Reads the distinct values of a column. */
    @FunctionalInterface
    public interface ValueReader {
        List<String> readValues(SourceTable table, SourceColumn column) throws SQLException;
    }

    public ReferenceSuggester(Catalog catalog) {
        tables = catalog.tables().values().stream()
                .filter(table -> table.refusal() == null)
                .toList();
        for (SourceTable table : tables) {
            List<String> words = NameWords.splitName(table.name());

            words.stream().limit(1).forEach(word -> tableCountsByFirstWord.merge(word, 1, Integer::sum));
            for (int start = 0; start < words.size(); start++) {
                tablesBySuffix
                        .computeIfAbsent(String.join("", words.subList(start, words.size())), _ -> new ArrayList<>())
                        .add(table);
            }
            findKeyColumn(table)
                    .ifPresent(key -> tablesByKeyName
                            .computeIfAbsent(key.name(), _ -> new ArrayList<>())
                            .add(table));
        }
    }

    /** Returns the likely references that are neither foreign keys nor among {@code entries}. */
    public List<Suggestion> suggestReferences(List<RulesFile.ReferenceEntry> entries, ValueReader reader)
            throws SQLException {
        List<Suggestion> suggestions = new ArrayList<>();
        for (SourceTable child : tables) {
            List<RulesFile.ReferenceEntry> ownEntries = entries.stream()
                    .filter(entry -> namesTable(entry.table(), child))
                    .toList();
            for (SourceColumn column : child.columns()) {
                if (hasReference(child, column)) {
                    continue;
                }
                findTargets(child, column, reader).forEach((target, where) -> {
                    if (ownEntries.stream()
                            .noneMatch(entry -> entry.columns().stream()
                                            .anyMatch(name -> name.text().equalsIgnoreCase(column.name()))
                                    && (entry.parent() == null || namesTable(entry.parent(), target.table())))) {
                        suggestions.add(new Suggestion(
                                child.getDisplayName(),
                                target.table().getDisplayName(),
                                formatEntry(child, column, target, where)));
                    }
                });
            }
        }
        return suggestions;
    }

    private static boolean namesTable(Name name, SourceTable table) {
        return name.text().equalsIgnoreCase(table.getDisplayName())
                || name.text().equalsIgnoreCase(table.getQualifiedName());
    }

    /** Returns each likely parent with its predicate, which is empty unless the reference is polymorphic. */
    private Map<TableColumn, String> findTargets(SourceTable child, SourceColumn column, ValueReader reader)
            throws SQLException {
        Map<TableColumn, String> targets = new LinkedHashMap<>();
        Optional<SourceColumn> typeColumn = findTypeColumn(child, column);
        if (typeColumn.isPresent()) {
            Map<TableColumn, List<String>> valuesByTarget = new LinkedHashMap<>();
            for (String value : reader.readValues(child, typeColumn.get())) {
                findTable(child, NameWords.splitName(value))
                        .flatMap(parent -> findCompatibleKey(column, parent))
                        .ifPresent(target -> valuesByTarget
                                .computeIfAbsent(target, _ -> new ArrayList<>())
                                .add(value));
            }
            valuesByTarget.forEach((target, values) -> targets.put(target, formatTypeTest(typeColumn.get(), values)));
        }
        if (targets.isEmpty()) {
            findParent(child, column).ifPresent(target -> targets.put(target, ""));
        }
        return targets;
    }

    /** Returns an entry from {@code child} to {@code parent}, with a placeholder if no column is likely. */
    String suggestEntry(SourceTable child, SourceTable parent) {
        List<SourceColumn> columns = child.columns();
        return columns.stream()
                .flatMap(column -> findParent(child, column)
                        .filter(target -> target.table().id() == parent.id())
                        .map(target -> formatEntry(child, column, target, ""))
                        .stream())
                .findFirst()
                .or(() -> columns.stream()
                        .flatMap(column -> findTypeColumn(child, column)
                                .flatMap(type -> findCompatibleKey(column, parent)
                                        .map(target -> formatEntry(
                                                child, column, target, formatTypeTest(type, List.of("TYPE")))))
                                .stream())
                        .findFirst())
                .orElseGet(() -> EntryText.formatReference(
                        child.getDisplayName(),
                        List.of("COLUMN"),
                        "parent: " + EntryText.quoteScalar(parent.getDisplayName())));
    }

    private Optional<TableColumn> findParent(SourceTable child, SourceColumn column) {
        List<String> words = NameWords.splitName(column.name());
        Stream<TableColumn> byTableName = IntStream.range(1, words.size())
                .map(count -> words.size() - count)
                .boxed()
                .flatMap(end -> findTable(child, words.subList(0, end)).stream()
                        .flatMap(parent -> findReferencedColumn(parent, words.subList(end, words.size()))
                                .map(target -> new TableColumn(parent, target))
                                .stream()));
        List<SourceTable> owners = tablesByKeyName.getOrDefault(column.name(), List.of()).stream()
                .filter(table -> !KEY_WORDS.contains(String.join("", words))
                        && !GENERIC_NAMES.contains(String.join("", words))
                        && !hasReference(table, findKeyColumn(table).orElseThrow()))
                .toList();
        Stream<TableColumn> byKeyName = owners.stream()
                .filter(_ -> owners.size() == 1)
                .flatMap(table -> findCompatibleKey(column, table).stream());
        return Stream.concat(byKeyName, byTableName)
                .filter(target ->
                        KeyCompatibility.findRefusal(column, target.column()).isEmpty())
                .findFirst()
                .filter(target -> target.table().id() != child.id()
                        || (target.column().id() != column.id() && !child.isUnique(List.of(column.id()))));
    }

    /** Returns the unique column that the last {@code words} of a referencing column denote. */
    private static Optional<SourceColumn> findReferencedColumn(SourceTable parent, List<String> words) {
        return parent.columns().stream()
                .filter(column -> parent.isUnique(List.of(column.id()))
                        && NameWords.splitName(column.name()).equals(words))
                .findFirst()
                .or(() -> findKeyColumn(parent)
                        .filter(key -> words.equals(List.of("id"))
                                || words.equals(List.of("fk"))
                                || (words.size() == 1
                                        && NameWords.splitName(key.name()).contains(words.getFirst())
                                        && KEY_WORDS.containsAll(words))));
    }

    /** Returns the table that the longest suffix of {@code words} names, since a role may precede it, as in {@code bill_address}. */
    private Optional<SourceTable> findTable(SourceTable child, List<String> words) {
        for (int start = 0; start < words.size(); start++) {
            String name = String.join("", words.subList(start, words.size()));
            Optional<SourceTable> match = tablesBySuffix.getOrDefault(name, List.of()).stream()
                    .filter(table -> rankTable(child, table, name) > 0)
                    .max(Comparator.comparingInt(table -> 2 * rankTable(child, table, name)
                            + (table.namespace().equals(child.namespace()) ? 1 : 0)));
            if (match.isPresent()) {
                return match;
            }
        }
        return Optional.of(child).filter(_ -> words.equals(List.of("parent")));
    }

    /** Ranks a table whose name ends with {@code name} by its prefix: none is best, then a word that many tables start with. */
    private int rankTable(SourceTable child, SourceTable table, String name) {
        List<String> words = NameWords.splitName(table.name());
        String fullName = String.join("", words);
        String prefix = fullName.substring(0, fullName.length() - name.length());
        if (prefix.isEmpty()) {
            return 3;
        }
        int tableCount = prefix.equals(words.getFirst()) ? tableCountsByFirstWord.getOrDefault(prefix, 0) : 0;
        boolean isSharedWithChild =
                String.join("", NameWords.splitName(child.name())).startsWith(prefix);
        boolean isOnlyMatch =
                tableCount > 0 && requireNonNull(tablesBySuffix.get(name)).size() == 1;
        return tableCount >= MIN_COMMON_PREFIX_COUNT || (table.id() != child.id() && (isSharedWithChild || isOnlyMatch))
                ? 1 + tableCount
                : 0;
    }

    /** Returns the column {@code X_type} for a column {@code X_id}. */
    private static Optional<SourceColumn> findTypeColumn(SourceTable table, SourceColumn column) {
        String name = column.name().replaceFirst("_id$", "_type").replaceFirst("Id$", "Type");
        return table.findColumn(name)
                .filter(type -> type.id() != column.id()
                        && (type.type().isString() || !type.type().enumLabels().isEmpty()));
    }

    private static Optional<SourceColumn> findKeyColumn(SourceTable table) {
        return table.getCandidateKeys().stream()
                .findFirst()
                .filter(key -> key.size() == 1)
                .map(key -> table.getColumn(key.getFirst()));
    }

    private static Optional<TableColumn> findCompatibleKey(SourceColumn column, SourceTable parent) {
        return findKeyColumn(parent)
                .filter(key -> KeyCompatibility.findRefusal(column, key).isEmpty())
                .map(key -> new TableColumn(parent, key));
    }

    private static boolean hasReference(SourceTable table, SourceColumn column) {
        return table.references().stream().anyMatch(key -> key.childColumnIds().contains(column.id()));
    }

    private static String formatTypeTest(SourceColumn column, List<String> values) {
        String literals = values.stream()
                .map(value -> "'" + value.replace("'", "''") + "'")
                .collect(Collectors.joining(", "));
        return (column.name().matches("[a-z_][a-z_0-9]*") ? column.name() : Statements.quoteIdentifier(column.name()))
                + (values.size() == 1 ? " = " + literals : " IN (" + literals + ")");
    }

    private static String formatEntry(SourceTable child, SourceColumn column, TableColumn target, String where) {
        return EntryText.formatReference(
                child.getDisplayName(),
                List.of(column.name()),
                "parent: " + EntryText.quoteScalar(target.table().getDisplayName())
                        + (findKeyColumn(target.table()).equals(Optional.of(target.column()))
                                ? ""
                                : ", parent_columns: ["
                                        + EntryText.quoteScalar(target.column().name()) + "]")
                        + (where.isEmpty() ? "" : ", where: " + EntryText.quoteScalar(where)));
    }
}
