package dev.slicerelay.control;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which office ids still denote the same branch after some changes of the offices table. It does no I/O.
 *
 * <p>With an {@code identity_column}, an id keeps its identity while that column keeps its value. Without one, it keeps it while a chain of
 * updates leads from its known row to each row that arrives under the id: by an insert, or by a swap or a rewrite of the key. Any other row
 * gives the id another identity. That is a hash of the row's values, so a branch that returns to its id after another has its tokens again.
 */
final class OfficeStep {
    private final Context context;
    private final Map<String, KnownOffice> knownOffices;
    private final Map<String, OfficeChanges> changes;

    /** The compared columns that both layouts have, and those of them whose values no statement has converted. */
    private final List<String> commonColumns;

    private final List<String> unalteredColumns;
    private final Map<List<@Nullable Long>, Long> unalteredValueCounts;

    /**
     * The circumstances of a step.
     *
     * @param before equals {@code after} unless the catalog has changed
     * @param hasTableRows whether the changes have every row of the table
     * @param mayLackRecords whether a row can have arrived under an id without a change record
     */
    record Context(
            OfficeLayout before,
            OfficeLayout after,
            boolean hasTableRows,
            boolean mayLackRecords,
            long horizon,
            long nowMicros) {}

    /** An office as the source stores it. {@code row} is null if the migration to format 7 has created it. */
    record KnownOffice(
            String id, OfficeIdentity identity, @Nullable OfficeRow row) {}

    /** The changed entries, and the changed rows by office id. */
    record Result(List<ControlEntry> entries, Map<String, OfficeRow> rows) {}

    /** Both maps are by normalized id. */
    OfficeStep(Context context, Map<String, KnownOffice> knownOffices, Map<String, OfficeChanges> changes) {
        this.context = context;
        this.knownOffices = knownOffices;
        this.changes = changes;
        commonColumns = context.after.listValueColumns().stream()
                .filter(context.before.listValueColumns()::contains)
                .toList();
        unalteredColumns = commonColumns.stream()
                .filter(id -> !context.after.hasAlteredColumn(context.before, id))
                .toList();
        unalteredValueCounts = changes.values().stream()
                .filter(office -> office.getTableRow() != null)
                .collect(Collectors.groupingBy(
                        office -> requireNonNull(office.getTableRow()).selectHashes(unalteredColumns),
                        Collectors.counting()));
    }

    /** {@code spellings} has the text of each normalized id. An office keeps the spelling under which it was first seen. */
    Result computeResult(Function<String, String> spellings) {
        if (context.hasTableRows) {
            knownOffices.keySet().forEach(id -> changes.computeIfAbsent(id, _ -> new OfficeChanges()));
        }
        Set<String> replacedIds = changes.keySet().stream()
                .filter(id -> knownOffices.containsKey(id)
                        && !keepsBranch(requireNonNull(knownOffices.get(id)), requireNonNull(changes.get(id))))
                .collect(Collectors.toCollection(HashSet::new));
        if (context.hasTableRows && context.mayLackRecords) {
            replacedIds.addAll(findRenumberedIds(replacedIds));
        }
        Result result = new Result(new ArrayList<>(), new TreeMap<>());
        changes.forEach((id, office) -> {
            KnownOffice known = knownOffices.get(id);
            OfficeRow row = office.findLastRow().orElse(known == null ? null : known.row);
            String officeId = known == null ? spellings.apply(id) : known.id;
            OfficeIdentity identity = Optional.ofNullable(computeIdentity(known, office, row, replacedIds.contains(id)))
                    .map(computed -> computed.withRegion(
                            OfficeRegion.findId(row, context.after.regionColumnId()),
                            known == null ? null : known.identity,
                            context.horizon))
                    .orElse(null);
            if (identity != null && (known == null || !identity.equals(known.identity))) {
                result.entries.add(identity.toEntry(officeId));
            }
            if (identity != null && row != null && (known == null || !row.equals(known.row))) {
                result.rows.put(officeId, row);
            }
        });
        return result;
    }

    private boolean keepsBranch(KnownOffice known, OfficeChanges office) {
        String identityColumn = context.before.identityColumnId();
        if (context.before.keyColumnId().equals(identityColumn)
                && context.after.keyColumnId().equals(identityColumn)) {
            return true;
        }
        OfficeRow row = known.row;
        boolean hasReturned = !known.identity.hasRow() && office.getTableRow() != null;
        if (row == null) {
            return !office.hasInsert() && !hasReturned;
        }
        if (identityColumn != null
                && commonColumns.contains(identityColumn)
                && row.columnIds().contains(identityColumn)) {
            return office.keepsValues(row, List.of(identityColumn));
        }
        boolean includesTableRow = context.mayLackRecords || hasReturned;
        List<String> comparedColumns =
                commonColumns.stream().filter(row.columnIds()::contains).toList();
        return !office.hasTakenId()
                && (office.continuesRow(row, comparedColumns, includesTableRow)
                        || (hasUniqueUnalteredValues(office)
                                && office.continuesRow(row, unalteredColumns, includesTableRow)));
    }

    /** Such values identify a row whose other columns a migration has converted. */
    private boolean hasUniqueUnalteredValues(OfficeChanges office) {
        OfficeRow row = office.getTableRow();
        return row != null && unalteredValueCounts.getOrDefault(row.selectHashes(unalteredColumns), 0L) == 1;
    }

    /**
     * Returns the ids whose values have left one id and arrived under another, both without a record. The first office is then not closed, and
     * must keep its rows. Nothing tells the other offices with those values from each other.
     */
    private Set<String> findRenumberedIds(Set<String> replacedIds) {
        String identityColumn = context.before.identityColumnId();
        if (context.after.keyColumnId().equals(identityColumn)) {
            return Set.of();
        }
        List<String> columnIds = identityColumn != null && commonColumns.contains(identityColumn)
                ? List.of(identityColumn)
                : unalteredColumns;
        Map<List<@Nullable Long>, List<String>> idsByValues = new HashMap<>();
        Set<List<@Nullable Long>> departedValues = new HashSet<>();
        Set<List<@Nullable Long>> arrivedValues = new HashSet<>();
        changes.forEach((id, office) -> {
            KnownOffice known = knownOffices.get(id);
            OfficeRow knownRow = known == null || !known.identity.hasRow() ? null : known.row;
            OfficeRow tableRow = office.getTableRow();
            if (knownRow != null) {
                idsByValues
                        .computeIfAbsent(knownRow.selectHashes(columnIds), _ -> new ArrayList<>())
                        .add(id);
            }
            if (knownRow != null && tableRow == null && !office.hasDelete()) {
                departedValues.add(knownRow.selectHashes(columnIds));
            } else if (tableRow != null && !office.hasInsert() && (knownRow == null || replacedIds.contains(id))) {
                arrivedValues.add(tableRow.selectHashes(columnIds));
            }
        });
        departedValues.retainAll(arrivedValues);
        return departedValues.stream()
                .flatMap(values -> requireNonNull(idsByValues.get(values)).stream())
                .collect(Collectors.toSet());
    }

    /** Returns null for a new id that has no row at the end. */
    private @Nullable OfficeIdentity computeIdentity(
            @Nullable KnownOffice known, OfficeChanges office, @Nullable OfficeRow row, boolean isReplaced) {
        boolean hadRow = known != null && known.identity.hasRow();
        boolean hasRow = context.hasTableRows
                ? office.getTableRow() != null
                : office.countAddedRows() > 0 || (hadRow && office.countAddedRows() == 0);
        if (known == null) {
            return hasRow ? new OfficeIdentity(deriveIdentity(row, List.of()), context.horizon, 0, List.of()) : null;
        }
        OfficeIdentity earlier = known.identity;
        long absentSinceMicros = hasRow ? 0 : hadRow ? context.nowMicros : earlier.absentSinceMicros();
        boolean wasClosed = !hadRow
                && (hasRow || isReplaced)
                && context.nowMicros - earlier.absentSinceMicros()
                        >= TimeUnit.MICROSECONDS.convert(OfficeIdentity.CLOSING_DELAY);
        if (!isReplaced && !wasClosed) {
            return new OfficeIdentity(
                    earlier.identity(), earlier.sinceHorizon(), absentSinceMicros, earlier.closedIdentities());
        }
        List<String> endedIdentities = new ArrayList<>(earlier.closedIdentities());
        endedIdentities.add(earlier.identity());
        return new OfficeIdentity(
                deriveIdentity(row, endedIdentities),
                context.horizon,
                absentSinceMicros,
                wasClosed ? endedIdentities : earlier.closedIdentities());
    }

    /** Returns a hash of the identifying values of {@code row} that is not among {@code excludedIdentities}. */
    private String deriveIdentity(@Nullable OfficeRow row, List<String> excludedIdentities) {
        String identity =
                row == null ? Digests.computeHexHash("") : row.computeDigest(context.after.identityColumnId());
        while (excludedIdentities.contains(identity)) {
            identity = Digests.computeHexHash(identity);
        }
        return identity;
    }
}
