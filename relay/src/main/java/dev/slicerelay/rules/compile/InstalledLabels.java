package dev.slicerelay.rules.compile;

import dev.slicerelay.io.Statements;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.Bindings.BoundPredicate;
import dev.slicerelay.rules.predicate.BoundLabel;
import dev.slicerelay.rules.syntax.PredicateException;
import dev.slicerelay.rules.syntax.PredicateTokens;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.TableProbe;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current names of the enum labels in installed predicates. A label follows its row of pg_enum, and keeps its last name once its
 * column is no longer an enum.
 */
final class InstalledLabels {
    private final Connection connection;
    private final Bindings bindings;
    private final Identities identities;

    /** A column that is no longer an enum, with the labels that it had in {@link #bindings}. */
    private record ConvertedColumn(SourceTable table, SourceColumn column, List<String> formerTexts) {}

    InstalledLabels(Connection connection, Bindings bindings, Identities identities) {
        this.connection = connection;
        this.bindings = bindings;
        this.identities = identities;
    }

    /** Returns the labels of the predicate with {@code index}, or throws {@link PredicateException} if a name is uncertain. */
    List<BoundLabel> followLabels(int index) throws SQLException {
        List<BoundLabel> labels = new ArrayList<>();
        for (BoundLabel label : bindings.labels().getOrDefault(index, List.of())) {
            labels.add(followLabel(label, bindings.predicates().get(index)));
        }
        return labels;
    }

    /** Returns {@code sql}, the predicate with {@code index}, with the current names. It is empty if one is uncertain. */
    Optional<String> formatPredicate(String sql, int index) throws SQLException {
        try {
            return Optional.of(BoundLabel.replaceLabels(sql, followLabels(index)));
        } catch (PredicateException _) {
            return Optional.empty();
        }
    }

    /** Refuses an installed predicate that init is given again, if its text has come to denote other rows of {@code table}. */
    void requireCurrentNames(SourceTable table, RulesFile.Where where) throws SQLException {
        String written = BoundLabel.replaceLabels(where.sql(), List.of());
        String renamed = null;
        for (Map.Entry<Integer, BoundPredicate> entry : bindings.predicates().entrySet()) {
            BoundPredicate installed = entry.getValue();
            if (installed.tableId() == table.id()) {
                Optional<String> current = formatPredicate(installed.sql(), entry.getKey());
                if (current.equals(Optional.of(written)) && entry.getKey() == where.index()) {
                    return;
                }
                if (current.isPresent()
                        && !current.get().equals(written)
                        && (installed.sql().equals(where.sql())
                                || (entry.getKey() == where.index() && keepsFormerName(installed, where)))) {
                    renamed = current.get();
                }
            }
        }
        if (renamed != null) {
            throw new PredicateException("an enum label was renamed, so the installed predicate is now " + renamed
                    + "; write the current names, which \"slicerelay rules show\" prints");
        }
    }

    /** Returns whether {@code where}, an edit of {@code installed}, has a label's former name and lacks its current one. */
    private boolean keepsFormerName(BoundPredicate installed, RulesFile.Where where) throws SQLException {
        PredicateTokens installedTokens = new PredicateTokens(installed.sql());
        PredicateTokens tokens = new PredicateTokens(where.sql());
        return followLabels(where.index()).stream()
                .anyMatch(label -> tokens.hasToken(installedTokens.getNextString(label.tokenIndex()))
                        && !tokens.hasToken(label.literal()));
    }

    /**
     * The catalog does not show which name a label had when its column was converted, if the label has also been renamed or dropped since
     * {@link #bindings}. The column's rows must then show it.
     */
    private BoundLabel followLabel(BoundLabel label, @Nullable BoundPredicate predicate) throws SQLException {
        BoundLabel renamed = identities.isRestored() ? label.withoutObject() : label.followRename(connection);
        if (renamed.equals(label) || predicate == null) {
            return renamed;
        }
        List<ConvertedColumn> columns = listConvertedColumns(predicate, label.text());
        if (columns.isEmpty() || confirmName(columns, label, renamed.text())) {
            return renamed;
        }
        boolean hasEnumColumn = predicate.columnLabels().values().stream()
                        .filter(texts -> texts.contains(label.text()))
                        .count()
                > columns.size();
        if (!renamed.text().equals(label.text()) && !hasEnumColumn && confirmName(columns, label, label.text())) {
            return label.withoutObject();
        }
        throw new PredicateException("column " + columns.getFirst().column.name()
                + " is no longer an enum, and its rows do not show what has become of the label " + label.literal());
    }

    private List<ConvertedColumn> listConvertedColumns(BoundPredicate predicate, String text) {
        SourceTable table = identities.getCatalog().tables().get(predicate.tableId());
        List<ConvertedColumn> columns = new ArrayList<>();
        predicate.columnLabels().forEach((columnId, texts) -> {
            if (table != null && texts.contains(text)) {
                table.findColumn(columnId)
                        .filter(column -> column.type().enumLabels().isEmpty())
                        .ifPresent(column -> columns.add(new ConvertedColumn(table, column, texts)));
            }
        });
        return columns;
    }

    /** Returns whether, in each of {@code columns}, a row has {@code text} or every row has one of the former labels other than {@code label}. */
    private boolean confirmName(List<ConvertedColumn> columns, BoundLabel label, String text) throws SQLException {
        for (ConvertedColumn converted : columns) {
            List<String> otherTexts = converted.formerTexts.stream()
                    .filter(other -> !other.equals(label.text()))
                    .toList();
            String rows = "EXISTS (SELECT FROM " + converted.table.getSqlName() + " WHERE "
                    + Statements.quoteIdentifier(converted.column.name()) + "::text";
            String query = "SELECT " + rows + " = " + BoundLabel.quoteText(text) + ") OR NOT " + rows + " <> ALL ("
                    + otherTexts.stream()
                            .map(BoundLabel::quoteText)
                            .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"))
                    + "))";
            if (otherTexts.contains(text)) {
                throw new PredicateException("column " + converted.column.name()
                        + " is no longer an enum, and the label " + label.literal() + " has taken the name of another");
            }
            if (!runProbe(query, converted)) {
                return false;
            }
        }
        return true;
    }

    private boolean runProbe(String query, ConvertedColumn converted) throws SQLException {
        try {
            return TableProbe.queryRows(connection, query, row -> row.getBoolean(1))
                    .getFirst();
        } catch (SQLException e) {
            if (TableProbe.QUERY_CANCELED_STATE.equals(e.getSQLState())) {
                throw new PredicateException("column " + converted.column.name()
                        + " is no longer an enum, and the search for its labels timed out");
            }
            throw e;
        }
    }
}
