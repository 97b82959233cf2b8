package dev.slicerelay.admin;

import dev.slicerelay.capture.History;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.closure.OfficeChangeCounts;
import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ApplyReport;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the stored moves with the large deliveries that had them, and with the offices' present positions. */
public final class MoveHistory {
    /** A shorter wait explains nothing that an operator would call slow. */
    private static final long MIN_NOTED_MILLIS = 500;

    private static final Comparator<Move.Office> SLOWEST_FIRST = Comparator.comparing(Move.Office::state)
            .thenComparingLong(
                    office -> office.delivery() == null ? 0 : -office.delivery().totalMillis());

    private final History history;
    private final Map<String, List<OfficeStatus>> devicesByOffice;
    private final Map<String, List<StoredDelivery>> deliveriesByKey;

    private record StoredDelivery(String key, long fromHorizon, long toHorizon, String relay, String report) {}

    private MoveHistory(History history, List<OfficeStatus> offices, List<StoredDelivery> deliveries) {
        this.history = history;
        devicesByOffice = offices.stream()
                .filter(office ->
                        office.state() != OfficeStatus.State.REVOKED && office.state() != OfficeStatus.State.SUSPENDED)
                .collect(Collectors.groupingBy(OfficeStatus::office));
        deliveriesByKey = deliveries.stream().collect(Collectors.groupingBy(StoredDelivery::key));
    }

    /**
     * Returns up to {@code limit} large or recent moves, or the one at {@code horizon}. Those with the most waiting devices come first, and then
     * the latest. Without {@code fleet}, it reads the state of their offices. That precedes the deliveries, so that each position has its delivery.
     */
    public static List<Move> readMoves(Source source, @Nullable FleetStatus fleet, @Nullable Long horizon, int limit)
            throws SQLException {
        Installation.requireInstalled(source);
        if (!isRecorded(source)) {
            throw new ConfigurationException(
                    "moves are recorded from source format 7 on; once every relay runs this release,"
                            + " raise the format with: slicerelay init --source URL --rules FILE");
        }
        History history = Installation.readHistory(source);
        List<MoveReport> reports = queryRows(
                        source,
                        "read-moves.sql",
                        row -> Json.parseValue(row.getString(1), MoveReport.class),
                        horizon,
                        limit)
                .stream()
                .filter(report -> history.containsPosition(report.position()))
                .toList();
        if (reports.isEmpty()) {
            return List.of();
        }
        Set<String> officeIds = reports.stream()
                .flatMap(report -> report.offices().stream())
                .map(OfficeChangeCounts::office)
                .collect(Collectors.toSet());
        List<OfficeStatus> offices = (fleet == null ? FleetStatus.readOffices(source, officeIds) : fleet).offices();
        List<StoredDelivery> deliveries = queryRows(
                source,
                "read-deliveries.sql",
                row -> new StoredDelivery(
                        row.getString(1), row.getLong(2), row.getLong(3), row.getString(4), row.getString(5)),
                reports.getLast().position().horizon(),
                reports.getFirst().position().horizon());
        return reports.stream()
                .map(new MoveHistory(history, offices, deliveries)::createMove)
                .sorted(Comparator.comparingInt(move -> -move.waiting().size()))
                .toList();
    }

    private static <T> List<T> queryRows(
            Source source, String name, RowMapper<T> mapper, @Nullable Object... parameters) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.queryRows(connection, SourceStateStore.loadStatement(name), mapper, parameters);
        }
    }

    /** Returns false on source format 6. */
    public static boolean isRecorded(Source source) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return SourceStateStore.hasMoveTables(connection);
        }
    }

    private Move createMove(MoveReport report) {
        List<OfficeChangeCounts> counts = report.offices().stream()
                .sorted(Comparator.comparing(OfficeChangeCounts::office, PublishedState.KEY_ORDER))
                .toList();
        List<Move.Office> offices = counts.stream()
                .flatMap(office -> listDevices(report.position(), office))
                .sorted(SLOWEST_FIRST)
                .toList();
        List<String> waiting = offices.stream()
                .filter(office -> office.state() == Move.State.WAITING)
                .map(Move.Office::formatName)
                .toList();
        Move.Delivery slowest = offices.getFirst().delivery();
        return new Move(
                report.position().horizon(),
                Instant.ofEpochMilli(report.position().createdMicros() / 1000).toString(),
                report.relayMillis(),
                slowest == null ? null : slowest.totalMillis(),
                report.tables(),
                listIds(counts, office -> office.gainedRows() > 0),
                listIds(counts, office -> office.lostRows() > 0),
                waiting,
                offices);
    }

    private static List<String> listIds(List<OfficeChangeCounts> counts, Predicate<OfficeChangeCounts> condition) {
        return counts.stream().filter(condition).map(OfficeChangeCounts::office).toList();
    }

    private Stream<Move.Office> listDevices(Position move, OfficeChangeCounts counts) {
        List<OfficeStatus> devices = devicesByOffice.get(counts.office());
        return devices == null
                ? Stream.of(createOffice(counts, null, Move.State.NO_TOKEN, null, ""))
                : devices.stream()
                        .sorted(Comparator.comparing(device -> Objects.requireNonNullElse(device.device(), "")))
                        .map(device -> describeDevice(move, counts, device));
    }

    private Move.Office describeDevice(Position move, OfficeChangeCounts counts, OfficeStatus device) {
        StoredDelivery stored = deliveriesByKey.getOrDefault(device.formatKey(), List.of()).stream()
                .filter(delivery -> delivery.fromHorizon < move.horizon() && move.horizon() <= delivery.toHorizon)
                .findFirst()
                .orElse(null);
        if (stored == null) {
            boolean hasApplied =
                    device.position().horizon() >= move.horizon() && history.containsPosition(device.position());
            return createOffice(
                    counts,
                    device.device(),
                    hasApplied ? Move.State.APPLIED : Move.State.WAITING,
                    null,
                    hasApplied ? "" : describeWait(device));
        }
        DeliveryReport report = Json.parseValue(stored.report, DeliveryReport.class);
        long startMillis = Math.max(0, report.beginMicros() - move.createdMicros()) / 1000;
        long applyMillis = report.apply().applyMillis();
        Move.Delivery delivery = new Move.Delivery(
                stored.relay.substring(stored.relay.lastIndexOf('@') + 1),
                report.rowCount(),
                report.byteCount(),
                startMillis,
                report.transferMillis(),
                applyMillis,
                startMillis + report.transferMillis() + applyMillis);
        return createOffice(counts, device.device(), Move.State.APPLIED, delivery, describeDelays(move, report));
    }

    private static Move.Office createOffice(
            OfficeChangeCounts counts,
            @Nullable String device,
            Move.State state,
            Move.@Nullable Delivery delivery,
            String detail) {
        return new Move.Office(
                counts.office(),
                device,
                state,
                counts.gainedRows(),
                counts.lostRows(),
                counts.updatedRows(),
                delivery,
                detail);
    }

    private static String describeWait(OfficeStatus device) {
        String state = device.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        String cause = device.pauseReason().isEmpty() ? device.error() : device.pauseReason();
        if (!cause.isEmpty()) {
            return cause.startsWith(state) ? cause : state + ": " + cause;
        } else if (!device.connected() || device.expectedRowCount() < ApplyReport.MIN_ROW_COUNT) {
            return device.state() == OfficeStatus.State.LIVE ? "connected" : state;
        }
        return device.sentRowCount() >= device.expectedRowCount()
                ? "applying"
                : String.format(
                        Locale.ROOT, "receiving: %,d of %,d rows", device.sentRowCount(), device.expectedRowCount());
    }

    private static String describeDelays(Position move, DeliveryReport report) {
        StringJoiner causes = new StringJoiner("; ");
        long idleMillis = (report.idleMicros() - move.createdMicros()) / 1000;
        switch (report.kind()) {
            case LATER -> addDelay(causes, "finished an earlier delivery %s after the commit", idleMillis);
            case FIRST -> addDelay(causes, "connected %s after the commit", idleMillis);
            case RESUMED -> causes.add("lost its connection, so the start is that of the last attempt");
            case COMPARED -> causes.add("received it in a first load or after a comparison");
        }
        addDelay(causes, "the transfer waited %s for others", report.queuedMillis());
        addDelay(
                causes,
                "waited %s for other offices on its machine",
                report.apply().queuedMillis());
        String slowPath = report.apply().slowPath();
        if (!slowPath.isEmpty()) {
            causes.add(slowPath.equals(MonitorFunction.HIDDEN) ? "slow path " + slowPath : slowPath);
        }
        return causes.toString();
    }

    private static void addDelay(StringJoiner causes, String template, long millis) {
        if (millis >= MIN_NOTED_MILLIS) {
            causes.add(template.replace("%s", Durations.formatMillis(millis)));
        }
    }
}
