package dev.slicerelay.testkit.localdata;

import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.localdata.StockModel.Clock;
import dev.slicerelay.testkit.localdata.StockModel.Row;
import dev.slicerelay.testkit.localdata.StockModel.RowKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The stock tables of one office under one snapshot, with the state of each row that {@code _slicerelay_exception} lists. */
record StockSnapshot(Clock clock, Map<RowKey, Row> rows, Map<RowKey, String> exceptionStates) {
    /** Applications attach notes only to the items whose id is a multiple of this number. */
    static final int NOTED_ID_INTERVAL = 7;

    private static final Pattern LABEL = Pattern.compile(StockSource.TABLE_PREFIX + "(shelf|item|part)\\D+(\\d+)");

    static StockSnapshot read(Connection connection) throws SQLException {
        Clock clock = StockSource.readClock(connection, "");
        Map<RowKey, Row> rows = new HashMap<>();
        for (StockTable table : StockTable.values()) {
            Queries.forEachRow(
                    connection,
                    "SELECT id, " + table.parentColumn + ", amount, label FROM " + table.getSqlName(),
                    row -> rows.put(
                            new RowKey(table, row.getLong(1)),
                            new Row(row.getString(2), row.getLong(3), row.getString(4))));
        }
        Map<RowKey, String> states = new HashMap<>();
        Queries.forEachRow(
                connection,
                "SELECT label, lower(state) FROM _slicerelay_exception",
                row -> states.put(parseLabel(row.getString(1)), row.getString(2)));
        return new StockSnapshot(clock, rows, states);
    }

    /** Returns the row that {@code label} names with its table and key. */
    static RowKey parseLabel(String label) {
        Matcher matcher = LABEL.matcher(label);
        if (!matcher.find()) {
            throw new IllegalStateException("A row of a table without local constraints is an exception: " + label);
        }
        return new RowKey(
                StockTable.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), Long.parseLong(matcher.group(2)));
    }

    /** Checks that the rows differ from {@code slice} exactly where an exception says so, and that each exception has its cause. */
    List<String> findViolations(Map<RowKey, Row> slice) {
        Set<RowKey> referencedKeys = new HashSet<>();
        rows.forEach((key, row) -> row.findParent(key).ifPresent(referencedKeys::add));
        List<String> violations = new ArrayList<>();
        referencedKeys.stream()
                .filter(key -> !rows.containsKey(key))
                .forEach(key -> violations.add(key + " is referenced and absent"));
        Set<RowKey> keys = new HashSet<>(slice.keySet());
        keys.addAll(rows.keySet());
        keys.addAll(exceptionStates.keySet());
        for (RowKey key : keys) {
            Row expected = slice.get(key);
            Row actual = rows.get(key);
            String state = exceptionStates.get(key);
            boolean isEqual = Optional.ofNullable(expected).equals(Optional.ofNullable(actual));
            if (state == null ? !isEqual : isEqual || !hasCause(key, state, expected, referencedKeys)) {
                violations.add(
                        key + " has the state " + state + " and is " + actual + ", whereas the slice has " + expected);
            }
        }
        return violations;
    }

    private boolean hasCause(RowKey key, String state, @Nullable Row expected, Set<RowKey> referencedKeys) {
        if (expected == null) {
            // The deletion of a note takes effect only at the next retry.
            return state.equals("retained")
                    && (referencedKeys.contains(key)
                            || (key.table() == StockTable.ITEM && key.id() % NOTED_ID_INTERVAL == 0));
        }
        return switch (state) {
            case "parked" -> key.table() == StockTable.ITEM && expected.amount() == StockModel.REFUSED_AMOUNT;
            case "held" ->
                expected.findParent(key)
                        .map(exceptionStates::get)
                        .filter(Set.of("parked", "held")::contains)
                        .isPresent();
            default -> false;
        };
    }

    /** Checks that no item is older than in {@code previous}, which a retry of an outdated parked change would cause. */
    List<String> findOlderItems(StockSnapshot previous) {
        List<String> violations = new ArrayList<>();
        rows.forEach((key, row) -> {
            Row earlier = previous.rows.get(key);
            if (key.table() == StockTable.ITEM
                    && earlier != null
                    && StockModel.parseChangeCount(row.label()) < StockModel.parseChangeCount(earlier.label())) {
                violations.add(key + " has returned from " + earlier + " to " + row);
            }
        });
        return violations;
    }
}
