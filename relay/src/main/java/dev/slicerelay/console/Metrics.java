package dev.slicerelay.console;

import dev.slicerelay.admin.DeliveryStatistics;
import dev.slicerelay.admin.EdgeStatus;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.NodeOperations;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.model.Warning;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The Prometheus metrics of this node and, at a relay, of the fleet. The latter are absent while the source is unreachable. */
final class Metrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final PrometheusRegistry registry = new PrometheusRegistry();

    /** Whether the present scrape has a series for every device and edge. Guarded by this. */
    private boolean exportsAll;

    private Metrics(String nodeKind, NodeOperations operations, DeliveryStatistics statistics) {
        statistics.registerMetrics(registry);
        registerNodeMetrics(nodeKind, operations);
    }

    static Metrics forRelay(NodeOperations operations, DeliveryStatistics statistics, FleetMonitor monitor) {
        Metrics metrics = new Metrics("relay", operations, statistics);
        metrics.registerSourceMetrics(monitor);
        metrics.registerTotals(monitor);
        metrics.registerEdgeMetrics(monitor);
        metrics.registerOfficeMetrics(monitor);
        return metrics;
    }

    /** The names differ from a relay's, so that a ready edge does not hide the failure of all relays. */
    static Metrics forEdge(NodeOperations operations, DeliveryStatistics statistics) {
        return new Metrics("edge", operations, statistics);
    }

    /** Unless {@code includesAll}, a large fleet has series only for the devices and edges that need attention most. */
    synchronized byte[] formatMetrics(boolean includesAll) throws IOException {
        exportsAll = includesAll;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, registry.scrape());
        return output.toByteArray();
    }

    private void registerNodeMetrics(String kind, NodeOperations operations) {
        addGauge(
                kind + "_ready",
                "1 if this " + kind + " is current with the source",
                gauge -> gauge.call(operations.getState().ready() ? 1 : 0));
        addGauge(
                kind + "_horizon",
                "Latest horizon that this " + kind + " has applied",
                gauge -> gauge.call((double) operations.getState().position().horizon()));
        addGauge(
                kind + "_rows",
                "Rows in this " + kind + "'s store",
                gauge -> gauge.call((double) operations.getState().rowCount()));
        addGauge(
                kind + "_store_bytes",
                "Memory of this " + kind + "'s store",
                gauge -> gauge.call((double) operations.getState().memoryBytes()));
        addGauge(
                kind + "_heap_bytes",
                "Java heap in use",
                gauge -> gauge.call((double) (Runtime.getRuntime().totalMemory()
                        - Runtime.getRuntime().freeMemory())));
        addGauge(
                kind + "_sessions",
                "Offices connected to this " + kind,
                gauge -> gauge.call(operations.listSessions().size()));
        CounterWithCallback.builder()
                .name("slicerelay_changes_total")
                .help("Row changes that this " + kind + " has read from the source")
                .callback(counter -> counter.call((double) operations.getState().changeCount()))
                .register(registry);
    }

    private void registerSourceMetrics(FleetMonitor monitor) {
        addGauge(
                "source_up",
                "1 if this relay can read the source",
                gauge -> gauge.call(monitor.findFleet().isPresent() ? 1 : 0));
        addFleetGauge(
                monitor,
                "capture_blocked",
                "1 if delivery is paused until an operator acts",
                (fleet, gauge) -> gauge.call(fleet.source().blocked() ? 1 : 0));
        addFleetGauge(
                monitor,
                "warnings",
                "Warnings that status shows",
                (fleet, gauge) -> {
                    for (Warning.Kind kind : Warning.Kind.values()) {
                        gauge.call(fleet.listWarnings(kind).size(), kind.name().toLowerCase(Locale.ROOT));
                    }
                },
                "kind");
        addFleetGauge(
                monitor,
                "journal_bytes",
                "Size of the journal in the source",
                (fleet, gauge) -> gauge.call((double) fleet.source().journalBytes()));
        addFleetGauge(
                monitor,
                "journal_age_seconds",
                "Age of the oldest horizon in the journal",
                (fleet, gauge) -> gauge.call(fleet.source().journalAgeMillis() / 1000.0));
        addFleetGauge(
                monitor,
                "oldest_transaction_seconds",
                "Age of the oldest open writing transaction in the source",
                (fleet, gauge) -> {
                    FleetStatus.OldestTransaction oldest = fleet.source().oldestTransaction();
                    gauge.call(oldest == null ? 0 : oldest.ageMillis() / 1000.0);
                });
    }

    private void registerTotals(FleetMonitor monitor) {
        addFleetGauge(
                monitor,
                "offices",
                "Devices in each state",
                (fleet, gauge) -> {
                    for (OfficeStatus.State state : OfficeStatus.State.values()) {
                        gauge.call(
                                (double) fleet.summary().officeCounts().getOrDefault(state, 0L),
                                state.name().toLowerCase(Locale.ROOT));
                    }
                },
                "state");
        addFleetGauge(
                monitor,
                "worst_lag_seconds",
                "The highest lag of any office",
                (fleet, gauge) -> gauge.call(fleet.summary().worstLagMillis() / 1000.0));
        addFleetGauge(
                monitor,
                "exception_rows",
                "Parked, held and retained rows of all offices",
                (fleet, gauge) -> {
                    gauge.call((double) fleet.summary().parkedCount(), "parked");
                    gauge.call((double) fleet.summary().heldCount(), "held");
                    gauge.call((double) fleet.summary().retainedCount(), "retained");
                },
                "state");
        addSnapshotGauge(
                monitor,
                "writes",
                "Office writes that await the source or an operator",
                (fleet, gauge) -> {
                    gauge.call((double) fleet.totals().pendingWrites(), "pending");
                    gauge.call((double) fleet.totals().rejectedWrites(), "rejected");
                },
                "state");
        addSnapshotGauge(
                monitor,
                "offices_by_version",
                "Devices by the release that last connected",
                (fleet, gauge) ->
                        fleet.totals().versionCounts().forEach((version, count) -> gauge.call((double) count, version)),
                "version");
        addSnapshotGauge(
                monitor,
                "collapsed_offices",
                "Devices that have under half of the rows that they had within the last hour",
                (fleet, gauge) -> gauge.call(fleet.collapsedKeys().size()));
    }

    private Stream<EdgeStatus> streamEdges(FleetSnapshot fleet) {
        return fleet.edges().stream().limit(exportsAll ? Long.MAX_VALUE : FleetSnapshot.MAX_LISTED_COUNT);
    }

    private void registerEdgeMetrics(FleetMonitor monitor) {
        addSnapshotGauge(
                monitor,
                "edge_state",
                "1 for the edge's current state",
                (fleet, gauge) -> streamEdges(fleet)
                        .forEach(edge ->
                                gauge.call(1, edge.name(), edge.state().name().toLowerCase(Locale.ROOT))),
                "edge",
                "state");
        addSnapshotGauge(
                monitor,
                "edge_lag_seconds",
                "Age of the oldest horizon that the edge lacks, or 0 while it is down",
                (fleet, gauge) ->
                        streamEdges(fleet).forEach(edge -> gauge.call(edge.lagMillis() / 1000.0, edge.name())),
                "edge");
    }

    private void registerOfficeMetrics(FleetMonitor monitor) {
        addOfficeGauge(
                monitor,
                "state",
                "1 for the office's current state",
                (office, gauge) -> gauge.call(
                        1, office.toDeviceId().toString(), office.state().name().toLowerCase(Locale.ROOT)),
                "office",
                "state");
        addOfficeGauge(
                monitor,
                "lag_seconds",
                "Age of the oldest committed change that the office lacks",
                (office, gauge) -> gauge.call(
                        office.lagMillis() / 1000.0, office.toDeviceId().toString()),
                "office");
        addOfficeGauge(
                monitor,
                "rows",
                "Replicated rows in the office database",
                (office, gauge) -> gauge.call(
                        (double) office.rowCount(), office.toDeviceId().toString()),
                "office");
        addOfficeGauge(
                monitor,
                "repaired_rows",
                "Rows that audits have repaired in the office's current session",
                (office, gauge) -> gauge.call(
                        (double) office.repairedRowCount(), office.toDeviceId().toString()),
                "office");
        addOfficeGauge(
                monitor,
                "exception_rows",
                "Parked, held and retained rows",
                (office, gauge) -> {
                    gauge.call(
                            (double) office.parkedCount(), office.toDeviceId().toString(), "parked");
                    gauge.call((double) office.heldCount(), office.toDeviceId().toString(), "held");
                    gauge.call(
                            (double) office.retainedCount(), office.toDeviceId().toString(), "retained");
                },
                "office",
                "state");
    }

    private void addOfficeGauge(
            FleetMonitor monitor,
            String name,
            String help,
            BiConsumer<OfficeStatus, GaugeWithCallback.Callback> reader,
            String... labelNames) {
        addSnapshotGauge(
                monitor,
                "office_" + name,
                help,
                (fleet, gauge) -> (exportsAll ? fleet.status().offices().stream() : fleet.streamExportedOffices())
                        .forEach(office -> reader.accept(office, gauge)),
                labelNames);
    }

    private void addFleetGauge(
            FleetMonitor monitor,
            String name,
            String help,
            BiConsumer<FleetStatus, GaugeWithCallback.Callback> reader,
            String... labelNames) {
        addSnapshotGauge(monitor, name, help, (fleet, gauge) -> reader.accept(fleet.status(), gauge), labelNames);
    }

    private void addSnapshotGauge(
            FleetMonitor monitor,
            String name,
            String help,
            BiConsumer<FleetSnapshot, GaugeWithCallback.Callback> reader,
            String... labelNames) {
        addGauge(name, help, gauge -> monitor.findFleet().ifPresent(fleet -> reader.accept(fleet, gauge)), labelNames);
    }

    private void addGauge(String name, String help, Consumer<GaugeWithCallback.Callback> reader, String... labelNames) {
        GaugeWithCallback.builder()
                .name("slicerelay_" + name)
                .help(help)
                .labelNames(labelNames)
                .callback(reader)
                .register(registry);
    }
}
