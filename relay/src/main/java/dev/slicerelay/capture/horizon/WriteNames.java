package dev.slicerelay.capture.horizon;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names of one schema that offices have received. A write states the {@code id} of the schema in which it was made, so it keeps its
 * meaning through renames. The transaction that stores a catalog state also stores these, so no office has an id that the source lacks.
 */
public record WriteNames(long id, List<DeliveredTable> tables) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** Adds the statement that stores the names of {@code compilation}, unless offices cannot write under it. */
    static void addStatement(Compilation compilation, List<String> statements, List<@Nullable Object> parameters) {
        Schema schema = compilation.definition().getOfficeSchema();
        if (ReceiptTable.findTable(schema).isEmpty()) {
            return;
        }
        // Any replicated table may become writable before a write that names it is decided.
        Map<Long, DeliveredTable> tables = new LinkedHashMap<>();
        Compilation.listDeliveredTables(compilation.bindings()).forEach(table -> tables.put(table.id(), table));
        compilation.writableNames().forEach(table -> tables.putIfAbsent(table.id(), table));
        String json = MAPPER.valueToTree(tables.values()).toString();
        statements.add(Sql.getResource(WriteNames.class, "record-write-names.sql"));
        parameters.addAll(List.of(ReceiptTable.hashNames(schema), Hashing.hashBytes(json.getBytes(UTF_8)), json));
    }

    /** Returns all stored names, the latest first. */
    public static List<WriteNames> readAll(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                "SELECT names_id, names FROM slicerelay.write_names ORDER BY recorded_at DESC",
                row -> new WriteNames(row.getLong(1), parseTables(row.getString(2))));
    }

    private static List<DeliveredTable> parseTables(String json) {
        try {
            return List.of(MAPPER.readValue(json, DeliveredTable[].class));
        } catch (JsonProcessingException e) {
            throw new MalformedDataException("a row of slicerelay.write_names is malformed", e);
        }
    }
}
