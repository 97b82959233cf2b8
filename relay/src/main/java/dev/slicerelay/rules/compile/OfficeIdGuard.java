package dev.slicerelay.rules.compile;

import dev.slicerelay.control.ControlLog;
import dev.slicerelay.io.Statements;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.compile.Bindings.BoundOfficeId;
import dev.slicerelay.rules.compile.Bindings.KeyForm;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.predicate.BoundLabel;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.TableProbe;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a catalog in which a token could denote another office. A token stores its office's id as text, and that text can change
 * without a write to the row: when the key of the offices table moves to another column or type, when an enum label is renamed, or
 * when the table is rewritten or replaced.
 */
final class OfficeIdGuard {
    private final Connection connection;
    private final Identities identities;
    private final SourceTable table;
    private final SourceColumn column;
    private final int line;

    /** The ids of one row of the offices table. {@code previousId} is null if it is unknown. */
    private record RowIds(@Nullable String previousId, String currentId) {}

    /** An office with a valid token. {@code hadRow} is what a relay last saw. */
    private record TokenOffice(String id, boolean hadRow) {}

    OfficeIdGuard(Connection connection, Identities identities, TableColumn officeId, int line) {
        this.connection = connection;
        this.identities = identities;
        this.line = line;
        table = officeId.table();
        column = officeId.column();
    }

    /**
     * Returns the binding that follows {@code previous}, or throws {@link RulesException}. If the previous id column is gone, {@code
     * isInit} confirms that a column of the same name has the same ids.
     */
    BoundOfficeId bindOfficeId(
            @Nullable BoundOfficeId previous,
            boolean isInit,
            @Nullable SourceColumn identityColumn,
            @Nullable SourceColumn regionColumn)
            throws SQLException {
        Map<Long, String> labels = new TreeMap<>();
        if (!column.type().enumLabels().isEmpty()) {
            Sql.queryRows(
                            connection,
                            Sql.getResource(OfficeIdGuard.class, "read-type-labels.sql"),
                            row -> Map.entry(row.getLong(1), row.getString(2)),
                            column.type().name())
                    .forEach(label -> labels.put(label.getKey(), label.getValue()));
        }
        BoundOfficeId current = new BoundOfficeId(
                table.id(),
                column.id(),
                column.name(),
                column.type().name(),
                identities.getAttribute(table, column),
                labels,
                getKeyForm(),
                new TreeMap<>(table.columns().stream().collect(Collectors.toMap(SourceColumn::name, SourceColumn::id))),
                identityColumn == null ? null : identityColumn.id(),
                regionColumn == null ? null : regionColumn.id());
        if (previous != null && previous.tableId() == table.id() && isInstalled()) {
            requireSameOffices(previous, current, isInit);
        }
        return current;
    }

    /** Returns {@code region}, or throws {@link RulesException} unless each change record has the same text for one of its values. */
    SourceColumn checkRegionColumn(SourceColumn region) throws SQLException {
        Bindings.Attribute attribute = identities.getAttribute(table, region);
        String refusal = "";
        if (region.id() == column.id()) {
            refusal = "is the office id; for the edge of one office, run 'slicerelay token create --office ID --edge'";
        } else if (!Sql.queryOneRow(
                connection,
                Sql.getResource(OfficeIdGuard.class, "is-region-column.sql"),
                row -> row.getBoolean(1),
                attribute.relationId(),
                attribute.number())) {
            refusal = "must be a stored column of an integer, text, uuid or enum type";
        }
        if (!refusal.isEmpty()) {
            throw new RulesException(line, "the region_column " + region.name() + " " + refusal);
        }
        return region;
    }

    private KeyForm getKeyForm() {
        if (column.type().caseFolding() != null) {
            return KeyForm.CASE_INSENSITIVE;
        }
        return column.type().getKind() == ValueKind.PADDED_TEXT ? KeyForm.PADDED : KeyForm.EXACT;
    }

    /** Fails if the foreign key of an {@code officeColumn} has moved away from {@code officeId}, because its values are no longer ids. {@code previous} is null at init. */
    static void bindOfficeReference(
            TableColumn reference, TableColumn officeId, @Nullable Bindings previous, Bindings current, int line) {
        SourceTable child = reference.table();
        SourceColumn officeColumn = reference.column();
        SourceTable offices = officeId.table();
        List<SourceTable.Reference> keys = child.references().stream()
                .filter(key ->
                        key.parentId() == offices.id() && key.childColumnIds().contains(officeColumn.id()))
                .toList();
        Function<SourceTable.Reference, SourceColumn> getParentColumn = key ->
                offices.getColumn(key.parentColumnIds().get(key.childColumnIds().indexOf(officeColumn.id())));
        String name = child.id() + "/" + officeColumn.id();
        SortedSet<Integer> earlierIds =
                previous == null ? null : previous.officeColumnParents().get(name);
        SortedSet<Integer> parentIds = current.officeColumnParents().computeIfAbsent(name, _ -> new TreeSet<>());
        parentIds.add(officeId.column().id());
        if (previous == null || earlierIds == null) {
            keys.stream()
                    .filter(key -> previous == null || !previous.hasOtherParentColumns(key, offices))
                    .forEach(key -> parentIds.add(getParentColumn.apply(key).id()));
        } else {
            parentIds.addAll(earlierIds);
        }
        if (previous != null
                && !keys.isEmpty()
                && keys.stream()
                        .map(getParentColumn)
                        .noneMatch(parent ->
                                parentIds.stream().anyMatch(id -> previous.isSuccessor(offices.id(), id, parent)))) {
            throw new RulesException(
                    line,
                    "the office_column of table " + child.getDisplayName() + " now references "
                            + offices.getColumnNames(keys.getFirst().parentColumnIds()) + " of table "
                            + offices.getDisplayName()
                            + ", which is not the office id; complete the migration, or " + NameResolver.RERUN_INIT);
        }
    }

    private void requireSameOffices(BoundOfficeId previous, BoundOfficeId current, boolean isInit) throws SQLException {
        Optional<SourceColumn> previousColumn =
                identities.findReplacedTable(table.id()).isPresent()
                        ? table.findColumn(previous.columnId())
                        : identities.findColumn(previous.attribute()).map(TableColumn::column);
        boolean isSameColumn = previousColumn.equals(Optional.of(column));
        boolean keepsLabels = identities.isRestored()
                ? current.labels().values().containsAll(previous.labels().values())
                : current.labels().entrySet().containsAll(previous.labels().entrySet());
        boolean keepsText = isSameColumn && keepsLabels && previous.typeName().equals(current.typeName());
        boolean renamesLabel = !keepsLabels
                && previous.labels().keySet().equals(current.labels().keySet());
        // From format 7 on, OfficeTracker pauses the offices whose ids a rewrite has exchanged.
        boolean isFormat6 = ControlLog.open(connection).isFormat6();
        List<Optional<String>> renumberedIds = renamesLabel || !isFormat6 ? List.of() : readRenumberedOffices(current);
        if (keepsText && renumberedIds.isEmpty()) {
            return;
        }
        boolean isReplacement = previousColumn.isEmpty() && column.name().equals(previous.columnName());
        List<RowIds> rows = keepsText
                ? List.of()
                : readIds(isReplacement && isInit ? Optional.of(column) : previousColumn, previous);
        String change = isSameColumn
                ? "the type or an enum label of the key of table " + table.getDisplayName() + " has changed"
                : "the key of table " + table.getDisplayName() + " has moved from column " + previous.columnName()
                        + " to "
                        + (column.name().equals(previous.columnName()) ? "another of that name" : column.name());
        if (keepsText) {
            change = "a migration appears to have changed the ids in table " + table.getDisplayName();
        }
        Set<String> affectedIds = new TreeSet<>(keepsText ? List.of() : listAffectedOffices(rows));
        List<String> renumberedTokenIds =
                renumberedIds.stream().flatMap(Optional::stream).toList();
        affectedIds.addAll(renumberedTokenIds);
        if (!affectedIds.isEmpty()) {
            String message = change + ", so the tokens of the offices " + affectedIds
                    + " may denote other rows; undo the change, or run \"slicerelay token revoke --office ID\" for each,"
                    + " run \"slicerelay init\", and create tokens for the new ids"
                    + (isReplacement && !isInit
                            ? ". If every id is unchanged, \"slicerelay init\" alone suffices"
                            : "");
            throw new RulesException(
                    line,
                    renumberedTokenIds.isEmpty()
                            ? message
                            : message
                                    + ". For an office that has kept its id, \"slicerelay token reinstate --office ID\" suffices,"
                                    + " or \"slicerelay token reinstate --all\" if all have");
        }
        if (isFormat6
                && (!renumberedIds.isEmpty() || rows.stream().anyMatch(row -> !row.currentId.equals(row.previousId)))
                && Sql.queryOneRow(
                        connection,
                        Sql.getResource(OfficeIdGuard.class, "has-recent-revocation.sql"),
                        row -> row.getBoolean(1))) {
            throw new RulesException(
                    line,
                    change + ", and relays may still serve a token that was just revoked; this ends within 5 seconds");
        }
    }

    /** Returns the ids whose rows' values have moved, with an empty element for those that have no token. */
    private List<Optional<String>> readRenumberedOffices(BoundOfficeId current) throws SQLException {
        return TableProbe.queryRows(
                connection,
                String.format(
                        Locale.ROOT,
                        Sql.getResource(OfficeIdGuard.class, "read-renumbered-offices.sql"),
                        HexFormat.of().formatHex(current.formatJson().getBytes(StandardCharsets.UTF_8))),
                row -> Optional.ofNullable(row.getString(1)));
    }

    /** Returns the offices whose token had a row or has one now, unless that is one and the same row. */
    private List<String> listAffectedOffices(List<RowIds> rows) throws SQLException {
        CaseFolding folding = column.type().caseFolding();
        UnaryOperator<String> foldCase = folding == null ? UnaryOperator.identity() : folding.createFunction();
        Set<String> currentIds =
                rows.stream().map(row -> foldCase.apply(row.currentId)).collect(Collectors.toSet());
        Set<String> unchangedIds = rows.stream()
                .filter(row ->
                        row.previousId != null && foldCase.apply(row.previousId).equals(foldCase.apply(row.currentId)))
                .map(row -> foldCase.apply(row.currentId))
                .collect(Collectors.toSet());
        return Sql.queryRows(
                        connection,
                        ControlLog.open(connection)
                                .expandQuery(Sql.getResource(OfficeIdGuard.class, "read-token-offices.sql")),
                        row -> new TokenOffice(row.getString(1), row.getBoolean(2)))
                .stream()
                .filter(office -> office.hadRow || currentIds.contains(foldCase.apply(office.id)))
                .map(TokenOffice::id)
                .filter(id -> !unchangedIds.contains(foldCase.apply(id)))
                .toList();
    }

    private List<RowIds> readIds(Optional<SourceColumn> previousColumn, BoundOfficeId previous) throws SQLException {
        Map<String, String> previousLabels = new HashMap<>();
        if (!identities.isRestored()) {
            for (Map.Entry<Long, String> label : previous.labels().entrySet()) {
                BoundLabel.findText(connection, label.getKey())
                        .ifPresent(text -> previousLabels.put(text, label.getValue()));
            }
        }
        String query = "SELECT "
                + previousColumn
                        .map(former -> Statements.quoteIdentifier(former.name()))
                        .orElse("NULL") + "::text, "
                + Statements.quoteIdentifier(column.name()) + "::text FROM " + table.getSqlName();
        return TableProbe.queryRows(
                connection,
                query,
                row -> new RowIds(previousLabels.getOrDefault(row.getString(1), row.getString(1)), row.getString(2)));
    }

    private boolean isInstalled() throws SQLException {
        return Sql.queryOneRow(
                connection, "SELECT to_regclass('slicerelay.installation') IS NOT NULL", row -> row.getBoolean(1));
    }
}
