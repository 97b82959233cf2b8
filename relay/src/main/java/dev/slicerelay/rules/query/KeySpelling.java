package dev.slicerelay.rules.query;

import static dev.slicerelay.io.Statements.quoteIdentifier;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Finds how the source spells a citext key, because relays index rows by the bytes of their keys. */
public final class KeySpelling {
    private KeySpelling() {}

    /** As {@link PostgresText#parseKey}, but with each citext value of {@code key} as the matching row has it. */
    public static byte[] parseKey(Source source, Table table, List<String> key) throws SQLException {
        byte[] literalKey = PostgresText.parseKey(table, key);
        List<Column> columns = table.getColumns(table.keyColumns());
        List<Integer> citextIndexes = new ArrayList<>();
        StringJoiner outputs = new StringJoiner(", ");
        StringJoiner conditions = new StringJoiner(" AND ");
        for (int index = 0; index < columns.size(); index++) {
            String name = quoteIdentifier(columns.get(index).name());
            UserType type = columns.get(index).userType();
            outputs.add(name);
            if (type != null && type.name().equals("citext") && type.extension() != null && !type.isArray()) {
                citextIndexes.add(index);
                String namespace = quoteIdentifier(type.namespace());
                conditions.add(name + " OPERATOR(" + namespace + ".=) ?::" + namespace + ".citext");
            } else {
                String cast = "::" + columns.get(index).sqlType();
                conditions.add(name + cast + " = ?" + cast);
            }
        }
        if (citextIndexes.isEmpty()) {
            return literalKey;
        }
        String query = "SELECT " + outputs + " FROM " + SliceQuery.quoteTable(table) + " WHERE " + conditions;
        try (Connection connection = source.openConnection()) {
            return Sql.queryRows(
                            connection,
                            query,
                            row -> {
                                List<String> resolved = new ArrayList<>(key);
                                for (int index : citextIndexes) {
                                    resolved.set(index, row.getString(index + 1));
                                }
                                return PostgresText.parseKey(table, resolved);
                            },
                            key.toArray())
                    .stream()
                    .findFirst()
                    .orElse(literalKey);
        }
    }
}
