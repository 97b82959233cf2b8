package dev.slicerelay.rules.compile;

import dev.slicerelay.rules.catalog.CatalogReader;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.predicate.Expression;
import dev.slicerelay.rules.predicate.PredicateParser;
import dev.slicerelay.rules.syntax.EntryText;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.PredicateException;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesParser;
import dev.slicerelay.rules.syntax.YamlDocument;
import dev.slicerelay.rules.syntax.YamlEditor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * Writes the current names of renamed tables, columns, functions and enum labels into a rules file that was installed. The name of a
 * dropped object stays, so that init reports it. The rules need not compile.
 */
public final class RulesRewriter {
    private final InstalledLabels labels;
    private final Identities identities;
    private final NameResolver boundNames;
    private final NameResolver currentNames;
    private final YamlEditor editor;

    /** Collects the failures to resolve the names of dropped objects. */
    private final Refusals unresolved = new Refusals();

    private int whereCount;

    private RulesRewriter(Connection connection, Bindings bindings, YamlEditor editor) throws SQLException {
        this.editor = editor;
        identities = new Identities(CatalogReader.readCatalog(connection, bindings.createCatalogScope()), bindings);
        labels = new InstalledLabels(connection, bindings, identities);
        boundNames = new NameResolver(identities.getCatalog(), bindings, Bindings.createEmpty(0, 0), true);
        currentNames = new NameResolver(identities.getCatalog(), bindings, Bindings.createEmpty(0, 0), false);
    }

    /** Returns {@code text} itself if nothing that {@code bindings} records for it has been renamed. */
    public static String updateNames(Connection connection, String text, @Nullable String bindings)
            throws SQLException {
        // The uses of one anchor may need different names.
        String expanded = YamlEditor.expandAliases(text);
        YamlEditor editor = new YamlEditor(expanded);
        Bindings parsed = Bindings.parseJson(bindings);
        Node root = YamlDocument.composeDocument(expanded);
        RulesRewriter rewriter = new RulesRewriter(connection, parsed, editor);
        rewriter.rewriteFile(root);
        rewriter.rewriteFunctions(connection, root, parsed);
        String rewritten = editor.formatText();
        return rewritten.equals(expanded) ? text : rewritten;
    }

    private void rewriteFile(Node root) throws SQLException {
        Node offices = findField(root, "offices").orElseThrow();
        ScalarNode officesTable = offices instanceof ScalarNode name
                ? name
                : listScalars(offices, "table").getFirst();
        rewriteTable(officesTable);
        if (!offices.equals(officesTable)) {
            rewriteColumns(toName(officesTable), listScalars(offices, "identity_column", "region_column"));
        }
        // This is the order in which RulesParser numbers the predicates.
        for (Node entry : listValues(root, "rules", "references")) {
            Name table = toName(listScalars(entry, "table").getFirst());
            listScalars(entry, "table", "parent").forEach(this::rewriteTable);
            rewriteColumns(table, listScalars(entry, "columns"));
            rewriteSelector(table, entry);
            for (ScalarNode parent : listScalars(entry, "parent")) {
                rewriteColumns(toName(parent), listScalars(entry, "parent_columns"));
            }
            for (ScalarNode where : listScalars(entry, "where")) {
                rewriteWhere(table, where);
            }
        }
        for (Node entry : listValues(root, "writes")) {
            for (ScalarNode table : listScalars(entry, "table")) {
                rewriteTable(table);
                rewriteColumns(toName(table), listScalars(entry, "update", "add", "office_column"));
            }
        }
        for (Node tables : listValues(root, "tables")) {
            for (NodeTuple entry : listFields(tables)) {
                ScalarNode table = (ScalarNode) entry.getKeyNode();
                rewriteTable(table);
                rewriteColumns(toName(table), listScalars(entry.getValueNode(), "include_columns"));
                rewriteExcludedColumns(toName(table), entry.getValueNode());
            }
        }
    }

    private void rewriteSelector(Name table, Node selector) {
        listScalars(selector, "child_of", "parent_of").forEach(this::rewriteTable);
        rewriteColumns(table, listScalars(selector, "office_column"));
        List<ScalarNode> children = listScalars(selector, "parent_of");
        rewriteColumns(children.isEmpty() ? table : toName(children.getFirst()), listScalars(selector, "via"));
        listValues(selector, RulesParser.ALL_OF_KEY).forEach(nested -> rewriteSelector(table, nested));
    }

    private void rewriteFunctions(Connection connection, Node root, Bindings bindings) throws SQLException {
        for (Node entry : identities.isRestored() ? List.<Node>of() : listValues(root, "writes")) {
            for (ScalarNode function : listScalars(entry, "function")) {
                FunctionResolver.findNewName(
                                connection,
                                toName(function),
                                bindings.functionIds().getOrDefault(function.getValue(), 0L))
                        .ifPresent(name -> editor.replaceScalar(function, EntryText.quoteScalar(name)));
            }
        }
    }

    private void rewriteTable(ScalarNode node) {
        Optional<SourceTable> bound = findTable(boundNames, toName(node));
        if (bound.isPresent()
                && findTable(currentNames, toName(node))
                        .filter(table -> !table.isViewOrPartition())
                        .isEmpty()) {
            editor.replaceScalar(node, EntryText.quoteScalar(bound.get().getDisplayName()));
        }
    }

    private Optional<SourceTable> findTable(NameResolver resolver, Name name) {
        return unresolved.tryStep(() -> resolver.resolveTable(name));
    }

    private void rewriteColumns(Name table, List<ScalarNode> nodes) {
        for (ScalarNode node : nodes) {
            unresolved.runStep(() -> {
                if (boundNames.resolveTable(table).findColumn(toName(node)).isEmpty()) {
                    editor.replaceScalar(
                            node,
                            EntryText.quoteScalar(boundNames
                                    .resolveColumn(table, toName(node))
                                    .name()));
                }
            });
        }
    }

    /** One name may have come to cover several columns, and the file must go on excluding each of them. */
    private void rewriteExcludedColumns(Name table, Node entry) {
        Node value = findField(entry, "exclude_columns").orElse(null);
        for (ScalarNode node : listScalars(entry, "exclude_columns")) {
            List<String> names = unresolved
                    .tryStep(() -> listExcludedNames(table, toName(node)))
                    .orElse(List.of());
            if (names.size() > 1 || (names.size() == 1 && !names.getFirst().equalsIgnoreCase(node.getValue()))) {
                String separator = value instanceof SequenceNode list && list.getFlowStyle() == FlowStyle.BLOCK
                        ? "\n" + editor.getLinePrefix(node)
                        : ", ";
                String elements = names.stream().map(EntryText::quoteScalar).collect(Collectors.joining(separator));
                editor.replaceScalar(node, value instanceof SequenceNode ? elements : "[" + elements + "]");
            }
        }
    }

    private List<String> listExcludedNames(Name tableName, Name name) {
        SourceTable table = boundNames.resolveTable(tableName);
        Bindings.BoundExclusion exclusion = boundNames
                .findBinding(tableName, table)
                .map(binding -> binding.exclusions().get(name.text()))
                .orElseGet(Bindings.BoundExclusion::createEmpty);
        List<SourceColumn> columns = table.columns().stream()
                .filter(column -> exclusion.names().contains(column.name())
                        || table.findColumn(name).equals(Optional.of(column))
                        || (!identities.isRestored()
                                && exclusion.attributes().contains(identities.getAttribute(table, column))))
                .toList();
        return columns.stream()
                .filter(column -> table.findColumn(name).equals(Optional.of(column))
                        || columns.stream()
                                .noneMatch(input ->
                                        table.listGeneratedColumns(input).contains(column)))
                .map(SourceColumn::name)
                .toList();
    }

    private void rewriteWhere(Name table, ScalarNode node) throws SQLException {
        String sql = labels.formatPredicate(node.getValue(), whereCount++).orElse(node.getValue());
        Optional<String> current = formatPredicate(sql, name -> boundNames.resolveColumn(table, name));
        Optional<String> written = formatPredicate(
                node.getValue(),
                name -> currentNames.resolveColumn(
                        new Name(boundNames.resolveTable(table).getDisplayName(), 0), name));
        if (current.isPresent() && !current.equals(written)) {
            editor.replaceScalar(node, EntryText.quoteScalar(current.get()));
        }
    }

    /** Returns {@code sql} in its normal form, unless it names a column that {@code resolveColumn} refuses. */
    private static Optional<String> formatPredicate(String sql, Function<Name, SourceColumn> resolveColumn) {
        PredicateParser parser = new PredicateParser(
                sql, name -> new Expression.ColumnReference(resolveColumn.apply(new Name(name, 0))));
        try {
            var _ = parser.parsePredicate();
            return Optional.of(parser.formatSql());
        } catch (RulesException | PredicateException _) {
            return Optional.empty();
        }
    }

    private static Name toName(ScalarNode node) {
        return new Name(node.getValue(), 0);
    }

    private static List<ScalarNode> listScalars(Node mapping, String... keys) {
        return listValues(mapping, keys).stream().map(ScalarNode.class::cast).toList();
    }

    /** Returns the values of {@code keys} in that order, with the elements of a list in its place. */
    private static List<Node> listValues(Node mapping, String... keys) {
        return Stream.of(keys)
                .flatMap(key -> findField(mapping, key).stream())
                .flatMap(value -> value instanceof SequenceNode list ? list.getValue().stream() : Stream.of(value))
                .filter(value -> !value.getTag().equals(Tag.NULL))
                .toList();
    }

    private static Optional<Node> findField(Node mapping, String key) {
        return listFields(mapping).stream()
                .filter(field -> ((ScalarNode) field.getKeyNode()).getValue().equals(key))
                .map(NodeTuple::getValueNode)
                .findFirst();
    }

    private static List<NodeTuple> listFields(Node node) {
        return node instanceof MappingNode mapping ? mapping.getValue() : List.of();
    }
}
