package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Queries only the rows that a slice reaches, so the cost follows the size of the slice and not of the source. */
final class QueriedTupleGraph implements TupleGraph {
    private static final int ROWS_PER_PREDICATE = 100_000;

    private final SnapshotReader reader;

    QueriedTupleGraph(SnapshotReader reader) {
        this.reader = reader;
    }

    @Override
    public List<TupleId> findRoots(RootRule rule, String officeId) throws SQLException {
        return readTupleIds(
                reader.connection(),
                "SELECT * FROM (" + rule.query() + ") root WHERE office_id = " + Queries.quoteLiteral(officeId));
    }

    @Override
    public List<TupleId> followEdge(JoinEdge edge, Set<TupleId> fromRows) throws SQLException {
        List<String> queries =
                formatPredicates(fromRows).stream().map(edge::formatTargetQuery).toList();
        return reader.readQueries(queries, QueriedTupleGraph::readTupleIds).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<TupleId> readTupleIds(Connection connection, String query) throws SQLException {
        List<TupleId> rows = new ArrayList<>();
        Queries.forEachRow(connection, query, result -> rows.add(TupleId.read(result, 1)));
        return rows;
    }

    /** Returns disjoint predicates of bounded size, which together match exactly {@code rows}. */
    static List<String> formatPredicates(Set<TupleId> rows) {
        return rows.stream()
                .sorted(Comparator.comparingLong(TupleId::blockNumber))
                .collect(Collectors.groupingBy(TupleId::tableOid))
                .values()
                .stream()
                .flatMap(partition -> partition.stream().gather(Gatherers.windowFixed(ROWS_PER_PREDICATE)))
                .map(batch -> "tableoid = " + batch.getFirst().tableOid() + " AND ctid = ANY ('{\""
                        + batch.stream().map(TupleId::formatCtid).collect(Collectors.joining("\",\""))
                        + "\"}'::tid[])")
                .toList();
    }
}
