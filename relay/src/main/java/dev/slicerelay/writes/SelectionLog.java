package dev.slicerelay.writes;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.RecentRow;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.SelectionAnalysis;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.writes.SliceHistory.Answer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When {@code office_column} rules began and ceased to select rows. The ledger has only slices, which cannot tell a selected row from
 * a referenced one. This log covers the tables where that difference decides a write. It is in memory, and reaches back to the last start,
 * change of the definition, or overflow. Thread-safe.
 */
final class SelectionLog {
    private static final long MAX_PERIOD_COUNT = Runtime.getRuntime().maxMemory() / 8192;

    /** The latest period of each office and row whose selection has changed, by their hash. */
    private final Map<Long, Period> periods = new HashMap<>();

    private Map<Integer, TableRules> tables = Map.of();
    private @Nullable Ledger followedLedger;
    private Position last = Position.NONE;
    private long firstHorizon;

    /** The row was selected at each horizon from {@code start} to before {@code end}. */
    private record Period(long start, long end) {}

    private record ColumnRule(int column, Predicate<Row> filter) {}

    /** With {@code isComplete}, no row is selected except as {@link #listOffices} says. */
    private record TableRules(Table table, List<ColumnRule> rules, boolean isComplete) {
        Set<String> listOffices(Row row) {
            Set<String> officeIds = new HashSet<>();
            for (ColumnRule rule : rules) {
                if (!row.isNull(rule.column) && rule.filter.test(row)) {
                    officeIds.add(PostgresText.formatValue(table.columns().get(rule.column), row, rule.column));
                }
            }
            return officeIds;
        }

        Row readRow(Ledger ledger, long address) {
            return new RowReader(table.columns()).wrap(ledger.getImages().readImage(address));
        }

        long hashSelection(String officeId, byte[] key) {
            return Hashing.addLong(
                    Hashing.addLong(table.id(), Hashing.hashBytes(officeId.getBytes(StandardCharsets.UTF_8))),
                    Hashing.hashBytes(key));
        }
    }

    /** Reads the batches since the last call, which must still be in the ledger's window. */
    @SuppressWarnings("ReferenceEquality")
    synchronized void followLedger(Ledger ledger) {
        try (BatchWindow.Pin pin =
                ledger == followedLedger && !tables.isEmpty() ? ledger.pinHorizon(last.horizon()) : null) {
            if (pin == null) {
                if (ledger != followedLedger) {
                    tables = findTables(ledger.getDefinition());
                }
                followedLedger = ledger;
                restartAt(ledger.getHead());
                return;
            }
            for (Batch batch = pin.getBatch().getNext();
                    batch != null && !ledger.hasSuccessor();
                    batch = batch.getNext()) {
                last = batch.getPosition();
                readBatch(ledger, batch.getChanges());
            }
        }
    }

    private void restartAt(Position position) {
        periods.clear();
        last = position;
        firstHorizon = position.horizon();
    }

    private void readBatch(Ledger ledger, ChangeSet changes) {
        for (int entry = 0, end; entry < changes.size(); entry = end) {
            end = changes.findEntry(entry, ChangeSet.packRow(changes.getTableId(entry) + 1, 0));
            TableRules rules = tables.get(changes.getTable(entry));
            for (int index = entry; rules != null && index < end; index++) {
                if (changes.getOldAddress(index) != changes.getNewAddress(index)) {
                    recordChange(ledger, rules, changes.getOldAddress(index), changes.getNewAddress(index));
                }
                if (periods.size() > MAX_PERIOD_COUNT) {
                    restartAt(last);
                    return;
                }
            }
        }
    }

    private void recordChange(Ledger ledger, TableRules rules, long oldAddress, long newAddress) {
        Row oldRow = oldAddress == RowImages.ABSENT ? null : rules.readRow(ledger, oldAddress);
        Row newRow = newAddress == RowImages.ABSENT ? null : rules.readRow(ledger, newAddress);
        Set<String> oldOffices = oldRow == null ? Set.of() : rules.listOffices(oldRow);
        Set<String> newOffices = newRow == null ? Set.of() : rules.listOffices(newRow);
        Row row = newRow == null ? oldRow : newRow;
        if (row == null || oldOffices.equals(newOffices)) {
            return;
        }
        byte[] key = RowWriter.encodeKey(rules.table, row);
        for (String officeId : oldOffices) {
            if (!newOffices.contains(officeId)) {
                long hash = rules.hashSelection(officeId, key);
                periods.put(hash, new Period(findStart(hash), last.horizon()));
            }
        }
        for (String officeId : newOffices) {
            if (!oldOffices.contains(officeId)) {
                periods.put(rules.hashSelection(officeId, key), new Period(last.horizon(), Long.MAX_VALUE));
            }
        }
    }

    /** Returns a horizon since which a row that is selected has been so. */
    private long findStart(long hash) {
        Period period = periods.get(hash);
        return period == null ? firstHorizon : period.start;
    }

    /** Returns whether the row was selected for the office at {@code horizon}. */
    synchronized Answer findSelection(Ledger ledger, String officeId, int table, byte[] key, long horizon) {
        followLedger(ledger);
        TableRules rules = tables.get(table);
        if (rules == null || horizon < firstHorizon || horizon > last.horizon()) {
            return Answer.UNKNOWN;
        }
        Period period = periods.get(rules.hashSelection(officeId, key));
        if (period != null) {
            if (horizon >= period.end) {
                return rules.isComplete ? Answer.NO : Answer.UNKNOWN;
            }
            return horizon >= period.start ? Answer.YES : Answer.UNKNOWN;
        }
        // The selection has not changed since firstHorizon.
        try (BatchWindow.Pin pin = ledger.pinHorizon(last.horizon())) {
            RecentRow row = pin == null ? null : ledger.findRecentRow(pin, officeId, table, key);
            if (row != null
                    && row.isInSlice()
                    && rules.listOffices(rules.readRow(ledger, row.address())).contains(officeId)) {
                return Answer.YES;
            }
            return row != null && rules.isComplete ? Answer.NO : Answer.UNKNOWN;
        }
    }

    /** Returns the tables that a writable table references through a rule, and whose rows can be in a slice without being selected. */
    private static Map<Integer, TableRules> findTables(Definition definition) {
        Set<Long> writableIds = ReceiptTable.listWritableTables(definition.getOfficeSchema()).stream()
                .map(ReceiptTable.WritableTable::tableId)
                .collect(Collectors.toSet());
        SelectionAnalysis analysis = new SelectionAnalysis(definition);
        Map<Integer, TableRules> tables = new HashMap<>();
        for (Rule.LinkSelector link : definition.rules().stream()
                .flatMap(rule -> rule.listLinks().stream())
                .toList()) {
            ForeignKey key = definition.schema().foreignKeys().get(link.foreignKey());
            if (writableIds.contains(
                            definition.schema().getTable(key.childTable()).id())
                    && !analysis.isAlwaysSelected(key.parentTable())) {
                tables.computeIfAbsent(key.parentTable(), table -> collectRules(definition, table));
            }
        }
        tables.values().removeIf(table -> table.rules.isEmpty());
        return tables;
    }

    private static TableRules collectRules(Definition definition, int table) {
        List<Rule> rules = definition.rules().stream()
                .filter(rule -> rule.table() == table)
                .toList();
        // A time window changes a selection without a new version.
        List<ColumnRule> columnRules = rules.stream()
                .filter(rule -> rule.selector() instanceof Rule.OfficeColumn
                        && rule.listTimeBounds().isEmpty())
                .map(rule -> new ColumnRule(
                        ((Rule.OfficeColumn) rule.selector()).column(),
                        rule.filter() == null ? _ -> true : rule.filter().createPredicate(0)))
                .toList();
        // Another spelling of the office id would look like another office.
        boolean hasOneSpelling = definition.getOfficeIdColumn().caseFolding() == null
                && columnRules.stream()
                        .map(rule ->
                                definition.schema().getTable(table).columns().get(rule.column))
                        .allMatch(column -> column.kind() == ValueKind.INTEGER || column.kind() == ValueKind.TEXT);
        return new TableRules(
                definition.schema().getTable(table), columnRules, hasOneSpelling && columnRules.size() == rules.size());
    }
}
