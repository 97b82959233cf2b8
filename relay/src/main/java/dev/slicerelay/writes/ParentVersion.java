package dev.slicerelay.writes;

import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.source.StatementPipeline;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The row that a reference names at the source.
 *
 * @param key the text of each key column
 * @param transactionId the row version's {@code xmin}
 */
record ParentVersion(List<String> key, long transactionId) {
    /** Adds the query for the rows that {@code reference} names with each of {@code valueLists}. */
    static void addQuery(StatementPipeline pipeline, WrittenReference reference, Collection<List<String>> valueLists) {
        pipeline.addStatements(
                reference.parentQuery(),
                IntStream.range(0, reference.columnIds().size())
                        .mapToObj(column -> valueLists.stream()
                                .map(values -> values.get(column))
                                .toArray(String[]::new))
                        .toArray());
    }

    /** Returns the result of {@link #addQuery} by the elements of {@code valueLists}, without those that name no row. */
    static Map<List<String>, ParentVersion> readVersions(StatementPipeline pipeline, List<List<String>> valueLists)
            throws SQLException {
        Map<List<String>, ParentVersion> versions = new HashMap<>();
        pipeline.readRows(row -> Map.entry(
                        valueLists.get(row.getInt(1) - 1),
                        new ParentVersion(List.of((String[]) row.getArray(2).getArray()), row.getLong(3))))
                .forEach(entry -> versions.put(entry.getKey(), entry.getValue()));
        return versions;
    }
}
