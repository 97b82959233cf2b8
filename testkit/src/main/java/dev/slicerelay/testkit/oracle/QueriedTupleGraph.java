package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Queries only the rows that a slice reaches, so the cost follows the size of the slice and not of the source. */
final class QueriedTupleGraph implements TupleGraph {
    private final Connection connection;

    QueriedTupleGraph(Connection connection) {
        this.connection = connection;
    }

    @Override
    public List<TupleId> findRoots(RootRule rule, String officeId) throws SQLException {
        List<TupleId> rows = new ArrayList<>();
        Queries.forEachRow(
                connection,
                "SELECT * FROM (" + rule.query() + ") root WHERE office_id = " + Queries.quoteLiteral(officeId),
                result -> rows.add(TupleId.read(result, 1)));
        return rows;
    }

    @Override
    public List<TupleId> followEdge(JoinEdge edge, Set<TupleId> fromRows) throws SQLException {
        List<TupleId> rows = new ArrayList<>();
        for (String predicate : formatPredicates(fromRows)) {
            Queries.forEachRow(connection, edge.formatQuery(predicate), result -> rows.add(TupleId.read(result, 3)));
        }
        return rows;
    }

    /** Returns one predicate for each partition, which together match exactly {@code rows}. */
    static List<String> formatPredicates(Set<TupleId> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(
                        TupleId::tableOid, Collectors.mapping(TupleId::ctid, Collectors.joining("\",\""))))
                .entrySet()
                .stream()
                .map(entry ->
                        "tableoid = " + entry.getKey() + " AND ctid = ANY ('{\"" + entry.getValue() + "\"}'::tid[])")
                .toList();
    }
}
