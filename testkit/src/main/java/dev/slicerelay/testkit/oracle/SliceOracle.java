package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Compares office databases with slices that are computed in plain SQL at the source. It shares no code with the
 * product. Each call reads the current catalog and data under one snapshot, on its own connections. Thread-safe.
 */
public final class SliceOracle {
    private static final int MAX_REPORTED_ROWS_PER_TABLE = 20;
    private static final int MAX_REPORTED_ROW_LENGTH = 500;

    private final Database source;
    private final String rulesText;

    public SliceOracle(Database source, String rulesText) {
        this.source = source;
        this.rulesText = rulesText;
    }

    /**
     * The result of comparing one office with its slice.
     *
     * @param differences samples from each table, as {@code missing ROW} or {@code unexpected ROW}; empty if exact
     */
    public record SliceComparison(long expectedRowCount, List<String> differences) {
        public void requireExact(String officeId) {
            if (!differences.isEmpty()) {
                throw new IllegalStateException(
                        "office " + officeId + " differs from its slice:\n" + String.join("\n", differences));
            }
        }
    }

    /** Compares every replicated value. Tables and columns that the office added are ignored. */
    public SliceComparison compareOffice(String officeId, Database office) {
        try (Connection sourceConnection = openSnapshot(source);
                Connection officeConnection = openSnapshot(office)) {
            ResolvedRules rules = new ResolvedRules(sourceConnection, rulesText);
            SnapshotReader sourceReader = new SnapshotReader(source, sourceConnection);
            Map<Relation, Set<TupleId>> slice = new QueriedTupleGraph(sourceReader).computeSlice(rules, officeId);
            List<String> differences = new ArrayList<>();
            for (Relation relation : rules.getReplicatedRelations()) {
                String select = "SELECT " + rules.formatSelectList(relation) + " FROM ";
                List<String> sourceQueries =
                        QueriedTupleGraph.formatPredicates(slice.getOrDefault(relation, Set.of())).stream()
                                .map(predicate -> select + relation.formatSubquery(predicate, "t"))
                                .toList();
                String officeTable = office.isSqlite() ? Queries.quoteIdentifier(relation.name()) : relation.sqlName();
                differences.addAll(compareRows(
                        new RowScan(sourceReader, relation.name(), sourceQueries),
                        new RowScan(
                                new SnapshotReader(office, officeConnection),
                                relation.name(),
                                List.of("SELECT " + rules.formatSelectList(relation)
                                        + (office.isSqlite() ? formatDigitsColumns(officeConnection, relation) : "")
                                        + " FROM " + officeTable + " t"))));
            }
            return new SliceComparison(
                    slice.values().stream().mapToLong(Set::size).sum(), differences);
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot compare office " + officeId + ": " + e.getMessage(), e);
        }
    }

    private static String formatDigitsColumns(Connection sqliteOffice, Relation relation) throws SQLException {
        return Queries.queryStrings(
                        sqliteOffice,
                        "SELECT name FROM pragma_table_info(" + Queries.quoteLiteral(relation.name()) + ")")
                .stream()
                .filter(name -> name.startsWith(CanonicalRowFormatter.DIGITS_PREFIX))
                .map(name -> ", t." + Queries.quoteIdentifier(name))
                .collect(Collectors.joining());
    }

    /** Returns, for each replicated table, the sum of the integer SQL {@code expression} over the slice's rows. */
    public Map<String, Long> sumOverSlice(String officeId, String expression) {
        try (Connection connection = openSnapshot(source)) {
            ResolvedRules rules = new ResolvedRules(connection, rulesText);
            Map<Relation, Set<TupleId>> slice =
                    new QueriedTupleGraph(new SnapshotReader(source, connection)).computeSlice(rules, officeId);
            Map<String, Long> sums = new TreeMap<>();
            for (Relation relation : rules.getReplicatedRelations()) {
                sums.put(relation.name(), 0L);
                for (String predicate : QueriedTupleGraph.formatPredicates(slice.getOrDefault(relation, Set.of()))) {
                    String query = "SELECT sum(" + expression + ") FROM " + relation.formatSubquery(predicate, "t");
                    Queries.forEachRow(
                            connection, query, result -> sums.merge(relation.name(), result.getLong(1), Long::sum));
                }
            }
            return sums;
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot read the slice of office " + officeId + ": " + e.getMessage(), e);
        }
    }

    public List<String> findDifferences(OfficeProcess office) {
        return compareOffice(office.getOfficeId(), office.getDatabase()).differences();
    }

    /** Opens a connection on which each transaction reads one snapshot. */
    static Connection openSnapshot(Database database) throws SQLException {
        Connection connection = database.connect();
        if (!database.isSqlite()) {
            // With a realistic page cost, the planner scans a whole index for each batch of tuple ids.
            Queries.execute(
                    connection,
                    "SET TimeZone = UTC; SET IntervalStyle = postgres; SET jit = off;"
                            + " SET random_page_cost = 0.01; SET default_transaction_isolation = 'repeatable read'");
        }
        connection.setAutoCommit(false);
        return connection;
    }

    private static List<String> compareRows(RowScan expected, RowScan actual) throws SQLException {
        long[] expectedHashes = expected.readSortedHashes();
        long[] actualHashes = actual.readSortedHashes();
        List<String> differences = new ArrayList<>();
        if (!Arrays.equals(expectedHashes, actualHashes)) {
            expected.findRowsNotIn(actualHashes).forEach(row -> differences.add("missing " + row));
            actual.findRowsNotIn(expectedHashes).forEach(row -> differences.add("unexpected " + row));
            if (differences.isEmpty()) {
                differences.add("duplicate rows in " + actual.tableName());
            }
        }
        return differences;
    }

    private record RowScan(SnapshotReader reader, String tableName, List<String> queries) {
        long[] readSortedHashes() throws SQLException {
            return reader.readQueries(queries, this::readHashes).stream()
                    .flatMapToLong(LongStream::of)
                    .sorted()
                    .toArray();
        }

        private long[] readHashes(Connection connection, String query) throws SQLException {
            LongStream.Builder hashes = LongStream.builder();
            forEachRow(connection, List.of(query), row -> hashes.add(CanonicalRowFormatter.hashRow(row)));
            return hashes.build().toArray();
        }

        List<String> findRowsNotIn(long[] sortedHashes) throws SQLException {
            List<String> rows = new ArrayList<>();
            forEachRow(reader.connection(), queries, row -> {
                if (rows.size() < MAX_REPORTED_ROWS_PER_TABLE
                        && Arrays.binarySearch(sortedHashes, CanonicalRowFormatter.hashRow(row)) < 0) {
                    rows.add(row.substring(0, Math.min(row.length(), MAX_REPORTED_ROW_LENGTH)));
                }
            });
            return rows;
        }

        private void forEachRow(Connection connection, List<String> scannedQueries, Consumer<String> consumer)
                throws SQLException {
            CanonicalRowFormatter formatter = new CanonicalRowFormatter(tableName, 1);
            for (String query : scannedQueries) {
                Queries.forEachRow(connection, query, result -> consumer.accept(formatter.formatRow(result)));
            }
        }
    }
}
