package dev.slicerelay.capture.policy;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.capture.Declaration;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The value of a {@link Declaration} about the last change of a table's key before {@code horizon}.
 *
 * @param formatHash the {@link KeyFormat} that the table had then
 */
public record DeclaredKey(
        long tableId, long formatHash, long horizon, KeyDeclaration.Match match, List<Integer> columnIds) {
    private static final String KIND = "key";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** Stores the declaration, and returns the table that {@code tableName} denotes. */
    public static Table declareKey(
            Source source, String tableName, KeyDeclaration.Match match, List<String> columnNames) throws SQLException {
        long horizon = Horizons.appendHorizon(source).horizon();
        Schema schema = Installation.readDefinitions(source).active().getOfficeSchema();
        Table table = schema.getTable(schema.resolveTable(tableName));
        if (match == KeyDeclaration.Match.COPY && table.hasSyntheticKey()) {
            throw new ConfigurationException(
                    "table " + table.getDisplayName() + " has no key; use --by COLUMNS or --none");
        }
        DeclaredKey declared = new DeclaredKey(
                table.id(),
                KeyFormat.forTable(table).computeHash(),
                horizon,
                match,
                columnNames.stream()
                        .map(name -> resolveColumn(table, name).id())
                        .toList());
        Declarations.declare(
                source,
                KIND,
                String.valueOf(table.id()),
                MAPPER.valueToTree(declared).toString());
        return table;
    }

    private static Column resolveColumn(Table table, String name) {
        List<Column> columns = table.getSourceColumns();
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ConfigurationException("offices receive no column \"" + name + "\" of table "
                        + table.getDisplayName() + "; it has "
                        + String.join(", ", columns.stream().map(Column::name).toList())));
    }

    public static List<DeclaredKey> listKeys(DeliveryPolicy policy) {
        return policy.declarations().stream()
                .filter(declaration -> declaration.kind().equals(KIND))
                .flatMap(declaration -> parseValue(declaration).stream())
                .toList();
    }

    private static Optional<DeclaredKey> parseValue(Declaration declaration) {
        try {
            return Optional.of(MAPPER.readValue(declaration.value(), DeclaredKey.class));
        } catch (JsonProcessingException e) {
            LoggerFactory.getLogger(DeclaredKey.class)
                    .warn(
                            "Ignoring the malformed declaration of key {}: {}",
                            declaration.subject(),
                            e.getOriginalMessage());
            return Optional.empty();
        }
    }

    public DeclaredKey {
        requireNonNull(match);
        columnIds = List.copyOf(columnIds);
    }

    /** Returns nothing if {@code table} is another one, or has lost the declared key or columns. */
    public Optional<KeyDeclaration> bindTable(Table table) {
        List<Integer> ids = table.columns().stream().map(Column::id).toList();
        return table.id() == tableId
                        && KeyFormat.forTable(table).computeHash() == formatHash
                        && ids.containsAll(columnIds)
                ? Optional.of(new KeyDeclaration(
                        match, columnIds.stream().map(ids::indexOf).toList()))
                : Optional.empty();
    }
}
