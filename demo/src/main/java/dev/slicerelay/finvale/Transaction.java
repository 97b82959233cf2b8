package dev.slicerelay.finvale;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A statement of {@code transactions.sql} with its parameters.
 *
 * @param rowCount the planned number of row changes
 * @param touchedLists tests whether the transaction changes a price or a product of a list
 */
public record Transaction(String name, int rowCount, Predicate<PriceList> touchedLists, List<Object> parameters) {
    private static final Map<String, String> STATEMENTS = loadStatements(Transaction.class);

    /** Executes transactions on one variant of the schema. */
    @FunctionalInterface
    public interface Runner {
        Commit runTransaction(Transaction transaction, Connection connection) throws SQLException;
    }

    /** Returns the statements of {@code transactions.sql} in the package of {@code owner}, by name. */
    public static Map<String, String> loadStatements(Class<?> owner) {
        return Arrays.stream(Queries.loadResource(owner, "transactions.sql").split("-- name: ", -1))
                .skip(1)
                .map(section -> section.split("\\R", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1].strip()));
    }

    /**
     * An executed transaction.
     *
     * @param commitMicros when the client received the result
     * @param offices the affected offices, apart from those that hold one of {@code touchedLists}
     */
    public record Commit(
            long transactionId,
            long commitMicros,
            int rowCount,
            List<Integer> offices,
            Predicate<PriceList> touchedLists) {}

    static Transaction create(String name, int rowCount, Object... parameters) {
        return new Transaction(name, rowCount, _ -> false, List.of(parameters));
    }

    public static Transaction createListReassignment(
            List<PriceList> lists, List<Integer> gainers, List<Integer> losers) {
        return create(
                "reassign_lists",
                lists.size() * (gainers.size() + losers.size()),
                lists.stream().mapToLong(PriceList::id).toArray(),
                gainers.stream().mapToLong(Integer::longValue).toArray(),
                losers.stream().mapToLong(Integer::longValue).toArray());
    }

    public static Transaction createMove(Move move) {
        return createListReassignment(List.of(move.list()), move.gainers(), move.losers());
    }

    public static Transaction createCustomerReassignment(long[] customerIds, int office) {
        return create("reassign_customers", customerIds.length, customerIds, office);
    }

    public static Transaction createProductUpdate(long[] productIds) {
        Predicate<PriceList> touchedLists = list -> Arrays.stream(productIds).anyMatch(list::containsProduct);
        return new Transaction("update_product", productIds.length, touchedLists, List.<Object>of(productIds));
    }

    public static Transaction createPriceUpdate(PriceList list, long[] priceIds) {
        return new Transaction(
                "update_price", priceIds.length, other -> other.id() == list.id(), List.<Object>of(priceIds));
    }

    /** Creates an update of one row that every office holds. */
    public static Transaction createBroadcast() {
        return create("update_exchange_rate", 1, (Object) new long[] {1});
    }

    /** Returns the wall clock in microseconds since 1970, the unit of {@link Commit#commitMicros}. */
    public static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /** Executes the statement, which commits if {@code connection} is in autocommit mode. */
    public Commit executeOn(Connection connection) throws SQLException {
        return executeOn(connection, Map.of());
    }

    /** As {@link #executeOn(Connection)}, where {@code overrides} replace the statements of the same names. */
    public Commit executeOn(Connection connection, Map<String, String> overrides) throws SQLException {
        String sql = overrides.getOrDefault(name, requireNonNull(STATEMENTS.get(name), name));
        Queries.RowMapper<Commit> mapper = row -> new Commit(
                row.getLong(1),
                readClockMicros(),
                row.getInt(2),
                Arrays.stream((Long[]) row.getArray(3).getArray())
                        .map(Long::intValue)
                        .toList(),
                touchedLists);
        return Queries.queryRows(connection, sql, mapper, parameters.toArray()).getFirst();
    }
}
