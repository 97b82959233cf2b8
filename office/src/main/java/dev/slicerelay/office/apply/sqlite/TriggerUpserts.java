package dev.slicerelay.office.apply.sqlite;

import static dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition.splitTokens;
import static dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition.unquoteName;

import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.util.Collections;
import java.util.List;

/** Finds upserts in the text of triggers, so that only their tables pay for {@link ConflictingInserts}. */
final class TriggerUpserts {
    private TriggerUpserts() {}

    /** Returns whether a trigger upserts a local column of {@code table}. */
    static boolean upsertsLocalColumn(List<String> triggerDefinitions, BoundTable table) {
        LocalTable local = table.getLocal();
        List<String> localColumns = local.listLocalColumns(table.getTable());
        if (localColumns.isEmpty()) {
            return false;
        }
        List<String> tokens = splitTokens(String.join("\n", triggerDefinitions) + "\n;");
        List<String> keywords =
                tokens.stream().map(SqliteTableDefinition::toKeyword).toList();
        boolean hasUpsert = false;
        for (int start = 1; start < tokens.size(); start++) {
            if (!keywords.get(start).equals("INTO")
                    || local.nameOrder()
                                    .compare(
                                            unquoteName(tokens.get(start + 1)),
                                            local.name().name())
                            != 0) {
                continue;
            }
            int end = start + keywords.subList(start, keywords.size()).indexOf(";");
            List<String> statement = keywords.subList(start, end);
            int updateOffset = Collections.indexOfSubList(statement, List.of("DO", "UPDATE"));
            if (updateOffset >= 0) {
                hasUpsert |= tokens.subList(start + updateOffset, end).stream()
                        .anyMatch(token -> local.findIndex(localColumns, unquoteName(token)) >= 0);
            }
        }
        return hasUpsert;
    }
}
