package dev.slicerelay.testkit.oracle;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * One state of a small source, from which many slices are computed. Each table and each join is read once, in full.
 * The caller must keep the connection's view of the data constant while this object is in use.
 */
public final class SourceState {
    private final Connection connection;
    private final TupleGraph graph = new CachedTupleGraph();
    private final Map<String, List<String>> officeIdsByQuery = new HashMap<>();
    private final Map<String, Map<TupleId, String>> rowsByQuery = new HashMap<>();

    public SourceState(Connection connection) {
        this.connection = connection;
    }

    public boolean hasOffice(ResolvedRules rules, String officeId) throws SQLException {
        return loadOnce(
                        officeIdsByQuery,
                        rules.getOfficeQuery(),
                        new ArrayList<>(),
                        ids -> result -> ids.add(result.getString(1)))
                .contains(officeId);
    }

    /** Returns the slice of {@code officeId} in the form of {@link CanonicalRowFormatter}. */
    public Set<String> computeSlice(ResolvedRules rules, String officeId) throws SQLException {
        List<String> slice = new ArrayList<>();
        for (Map.Entry<Relation, Set<TupleId>> entry :
                graph.computeSlice(rules, officeId).entrySet()) {
            Relation relation = entry.getKey();
            CanonicalRowFormatter formatter = new CanonicalRowFormatter(relation.name(), 3);
            Map<TupleId, String> texts = loadOnce(
                    rowsByQuery,
                    "SELECT tableoid, ctid, " + rules.formatSelectList(relation) + " FROM " + relation.sqlName() + " t",
                    new HashMap<>(),
                    rows -> result -> rows.put(TupleId.read(result, 1), formatter.formatRow(result)));
            entry.getValue().forEach(row -> slice.add(requireNonNull(texts.get(row))));
        }
        return CanonicalRowFormatter.numberDuplicates(slice);
    }

    private <T> T loadOnce(
            Map<String, T> cache, String query, T empty, Function<T, Queries.ResultVisitor> createCollector)
            throws SQLException {
        T cached = cache.putIfAbsent(query, empty);
        if (cached != null) {
            return cached;
        }
        Queries.forEachRow(connection, query, createCollector.apply(empty));
        return empty;
    }

    private final class CachedTupleGraph implements TupleGraph {
        private final Map<String, Map<String, List<TupleId>>> rootsByQuery = new HashMap<>();
        private final Map<String, Map<TupleId, List<TupleId>>> edgesByQuery = new HashMap<>();

        @Override
        public List<TupleId> findRoots(RootRule rule, String officeId) throws SQLException {
            return loadOnce(
                            rootsByQuery,
                            rule.query(),
                            new HashMap<>(),
                            roots -> result -> roots.computeIfAbsent(result.getString(3), _ -> new ArrayList<>())
                                    .add(TupleId.read(result, 1)))
                    .getOrDefault(officeId, List.of());
        }

        @Override
        public List<TupleId> followEdge(JoinEdge edge, Set<TupleId> fromRows) throws SQLException {
            Map<TupleId, List<TupleId>> targets = loadOnce(
                    edgesByQuery,
                    edge.formatQuery("true"),
                    new HashMap<>(),
                    pairs -> result -> pairs.computeIfAbsent(TupleId.read(result, 1), _ -> new ArrayList<>())
                            .add(TupleId.read(result, 3)));
            List<TupleId> rows = new ArrayList<>();
            fromRows.forEach(row -> rows.addAll(targets.getOrDefault(row, List.of())));
            return rows;
        }
    }
}
