package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One edge as operators see it. It is {@code DOWN} while it has no connection to a central relay, although it may still serve its offices.
 *
 * @param name unique among edges
 * @param region null for the edge of one {@code office}
 * @param parent the relay or edge that it follows, or last followed
 * @param centralRelay the relay through which commands reach it
 * @param lacksRevocations whether a token that concerns it was revoked, and it has not learned of that
 * @param lacksPauses the same for a pause
 * @param refusedOffices the offices of other scopes that it has recently turned away
 */
public record EdgeStatus(
        String name,
        String address,
        @Nullable String region,
        @Nullable String office,
        RelayStatus.State state,
        String detail,
        String parent,
        String centralRelay,
        long horizon,
        long lagMillis,
        long officeCount,
        long rowCount,
        long memoryBytes,
        long deliveredRowsPerSecond,
        boolean lacksRevocations,
        boolean lacksPauses,
        List<String> refusedOffices,
        @Nullable String version,
        @Nullable String platform) {
    /** An entry of the control log that restricts offices. With neither id it concerns all. */
    private record Restriction(
            boolean isPause,
            @Nullable String officeId,
            @Nullable String regionId,
            long batchNumber) {
        boolean isLackedBy(EdgeReport edge) {
            return batchNumber > edge.controlBatchNumber()
                    && ((officeId == null && regionId == null)
                            || edge.holder()
                                    .includesOffice(
                                            requireNonNullElse(officeId, AccessControl.REGION_EDGES),
                                            requireNonNullElse(regionId, "")));
        }
    }

    /** Returns the edges among {@code rows}. {@code officeCounts} has the connected offices by the name of their node. */
    static List<EdgeStatus> readEdges(
            Connection connection, List<PublishedState.RelayRow> rows, Map<String, Long> officeCounts)
            throws SQLException {
        List<PublishedState.RelayRow> edges =
                rows.stream().filter(row -> row.report().edge() != null).toList();
        OptionalLong oldestBatchNumber = edges.stream()
                .filter(row -> !row.stopped())
                .mapToLong(row -> requireNonNull(row.report().edge()).controlBatchNumber())
                .min();
        List<Restriction> restrictions = oldestBatchNumber.isEmpty()
                        || ControlLog.open(connection).isFormat6()
                ? List.of()
                : Sql.queryRows(
                        connection,
                        Sql.getResource(EdgeStatus.class, "read-restrictions.sql"),
                        row -> new Restriction(row.getBoolean(1), row.getString(2), row.getString(3), row.getLong(4)),
                        oldestBatchNumber.getAsLong());
        return edges.stream()
                .map(row -> fromRow(row, restrictions, officeCounts.getOrDefault(row.address(), 0L)))
                .toList();
    }

    private static EdgeStatus fromRow(PublishedState.RelayRow row, List<Restriction> restrictions, long officeCount) {
        EdgeReport edge = requireNonNull(row.report().edge());
        RelayStatus status = RelayStatus.of(row, officeCount);
        boolean isRegion = edge.holder().kind() == Token.Kind.REGION_EDGE;
        // A stopped edge serves nobody until it has reached a parent.
        List<Restriction> lacked = restrictions.stream()
                .filter(restriction -> !row.stopped() && restriction.isLackedBy(edge))
                .toList();
        return new EdgeStatus(
                row.address(),
                edge.address(),
                isRegion ? edge.holder().subject() : null,
                isRegion ? null : edge.holder().subject(),
                status.state(),
                status.detail(),
                edge.parent(),
                edge.centralRelay(),
                status.horizon(),
                status.lagMillis(),
                status.officeCount(),
                status.rowCount(),
                status.memoryBytes(),
                status.deliveredRowsPerSecond(),
                lacked.stream().anyMatch(restriction -> !restriction.isPause),
                lacked.stream().anyMatch(Restriction::isPause),
                row.up()
                        ? edge.refusedKeys().stream()
                                .map(key -> DeviceId.parseKey(key).toString())
                                .toList()
                        : List.of(),
                status.version(),
                status.platform());
    }

    /** Returns a name such as {@code region 3} or {@code office 7}. */
    public String describeScope() {
        return region != null
                ? Token.Kind.REGION_EDGE.describeScope(region)
                : Token.Kind.OFFICE_EDGE.describeScope(requireNonNull(office));
    }

    /** Returns what the edge lacks, such as {@code a revocation}, or an empty string. */
    public String describeLack() {
        return lacksRevocations && lacksPauses
                ? "a revocation and a pause"
                : lacksRevocations ? "a revocation" : lacksPauses ? "a pause" : "";
    }

    String describeRefusal(String officeName) {
        return "the edge " + address + " of " + describeScope() + " turns office " + officeName
                + " away, because that is outside its scope";
    }

    /** An edge that is connected acknowledges a change within about a second, which needs no warning. Nor does an office that has found a relay. */
    Stream<Warning> listWarnings(Set<String> connectedNames) {
        Stream<Warning> refusals = refusedOffices.stream()
                .filter(name -> !connectedNames.contains(name))
                .map(name -> new Warning(
                        Warning.Kind.EDGE_REFUSED_OFFICE,
                        "T" + describeRefusal(name).substring(1)
                                + ". Give the office the edges of its own region in --relays."));
        return state != RelayStatus.State.DOWN || describeLack().isEmpty()
                ? refusals
                : Stream.concat(
                        refusals,
                        Stream.of(new Warning(
                                Warning.Kind.EDGE_OUTDATED,
                                "The edge " + address + " of " + describeScope() + " lacks " + describeLack()
                                        + ", which takes effect there when it reconnects.")));
    }

    EdgeStatus withDetail(String newDetail) {
        return new EdgeStatus(
                name,
                address,
                region,
                office,
                state,
                newDetail,
                parent,
                centralRelay,
                horizon,
                lagMillis,
                officeCount,
                rowCount,
                memoryBytes,
                deliveredRowsPerSecond,
                lacksRevocations,
                lacksPauses,
                refusedOffices,
                version,
                platform);
    }
}
