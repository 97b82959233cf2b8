package dev.slicerelay.capture.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog says about the captured tables during a run of horizons. Stored in the source as JSON.
 *
 * @param tables in the order of the definition's schema
 * @param columnsAwaitingInit omitted if empty, because relays of release 0.3.0 refuse the field
 * @param emptyRelationIds those new partitions that have no row at the state's first horizon, and so need no copy. There is none on format 6.
 * @param policy the policy in the snapshots of these horizons
 * @param removals null on format 6, and if the pending definition has none
 * @param pending the same facts for the pending definition
 */
public record CatalogState(
        long definitionId,
        List<TableFingerprint> tables,
        List<String> tablesAwaitingInit,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columnsAwaitingInit,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> emptyRelationIds,
        DeliveryPolicy policy,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Removals removals,
        @Nullable CatalogState pending) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** Each change of the catalog reads its state several times, and one with thousands of partitions takes 30 ms to parse. */
    private static volatile Map.@Nullable Entry<String, CatalogState> lastParsed;

    /**
     * The tables that offices lose when the pending definition becomes active, because foreign keys were dropped.
     *
     * @param awaitedTables the names of those that keep it from becoming active
     * @param approvedTableIds the ids of the others
     */
    public record Removals(List<String> awaitedTables, Set<Long> approvedTableIds) {}

    public CatalogState {
        // Absent from the states of source schema 3.
        tablesAwaitingInit = requireNonNullElse(tablesAwaitingInit, List.of());
        columnsAwaitingInit = requireNonNullElse(columnsAwaitingInit, List.of());
        emptyRelationIds = requireNonNullElse(emptyRelationIds, List.of());
        policy = requireNonNullElse(policy, DeliveryPolicy.UNRESTRICTED);
    }

    /** Reads the state with the id {@code firstHorizon}, unless it has been pruned. */
    public static Optional<CatalogState> findState(Connection connection, long firstHorizon) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(CatalogState.class, "read-catalog-state.sql"),
                row -> parseJson(row.getString(1)),
                firstHorizon);
    }

    public static Optional<CatalogState> findLatestState(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(CatalogState.class, "read-latest-catalog-state.sql"),
                row -> parseJson(row.getString(1)));
    }

    /** Reads the state that the catalog has now, if it has been stored with {@code checksum}. */
    public static Optional<CatalogState> findCurrentState(Connection connection, long checksum) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(CatalogState.class, "read-current-catalog-state.sql"),
                row -> parseJson(row.getString(1)),
                checksum);
    }

    private static CatalogState parseJson(String json) {
        Map.Entry<String, CatalogState> cached = lastParsed;
        if (cached != null && cached.getKey().equals(json)) {
            return cached.getValue();
        }
        try {
            CatalogState state = MAPPER.readValue(json, CatalogState.class);
            lastParsed = Map.entry(json, state);
            return state;
        } catch (JsonProcessingException e) {
            throw new MalformedDataException("a row of slicerelay.catalog_state is malformed", e);
        }
    }

    public String formatJson() {
        try {
            return MAPPER.writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("cannot format a catalog state", e);
        }
    }

    /** Returns the fingerprints of the active and the pending tables, by object id. */
    public Map<Long, TableFingerprint> indexTables() {
        Map<Long, TableFingerprint> tablesById = pending == null ? new HashMap<>() : pending.indexTables();
        tables.forEach(table -> tablesById.put(table.id(), table));
        return tablesById;
    }

    /** Returns this state or its pending one, whichever describes {@code id}. */
    public Optional<CatalogState> selectDefinition(long id) {
        return id == definitionId
                ? Optional.of(this)
                : Optional.ofNullable(pending).filter(state -> state.definitionId == id);
    }
}
