package dev.slicerelay.console;

import dev.slicerelay.admin.DeliveryStatistics;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.RelayOperations;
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

/** The Prometheus metrics of this relay and of the fleet. The latter are absent while the source is unreachable. */
final class Metrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final FleetMonitor monitor;

    Metrics(RelayOperations operations, DeliveryStatistics statistics, FleetMonitor monitor) {
        this.monitor = monitor;
        statistics.registerMetrics(registry);
        registerRelayMetrics(operations);
        registerSourceMetrics();
        registerEdgeMetrics();
        registerOfficeMetrics();
    }

    byte[] formatMetrics() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, registry.scrape());
        return output.toByteArray();
    }

    private void registerRelayMetrics(RelayOperations operations) {
        addGauge(
                "relay_ready",
                "1 if this relay is current with the source",
                gauge -> gauge.call(operations.getState().ready() ? 1 : 0));
        addGauge(
                "relay_horizon",
                "Latest horizon that this relay has applied",
                gauge -> gauge.call((double) operations.getState().position().horizon()));
        addGauge(
                "relay_rows",
                "Rows in this relay's store",
                gauge -> gauge.call((double) operations.getState().rowCount()));
        addGauge(
                "relay_store_bytes",
                "Memory of this relay's store",
                gauge -> gauge.call((double) operations.getState().memoryBytes()));
        addGauge(
                "relay_heap_bytes",
                "Java heap in use",
                gauge -> gauge.call((double) (Runtime.getRuntime().totalMemory()
                        - Runtime.getRuntime().freeMemory())));
        addGauge(
                "relay_sessions",
                "Offices connected to this relay",
                gauge -> gauge.call(operations.listSessions().size()));
        CounterWithCallback.builder()
                .name("slicerelay_changes_total")
                .help("Row changes that this relay has read from the source")
                .callback(counter -> counter.call((double) operations.getState().changeCount()))
                .register(registry);
    }

    private void registerSourceMetrics() {
        addGauge(
                "source_up",
                "1 if this relay can read the source",
                gauge -> gauge.call(monitor.findFleet().isPresent() ? 1 : 0));
        addFleetGauge(
                "capture_blocked",
                "1 if delivery is paused until an operator acts",
                (fleet, gauge) -> gauge.call(fleet.source().blocked() ? 1 : 0));
        addFleetGauge(
                "warnings",
                "Warnings that status shows",
                (fleet, gauge) -> {
                    for (Warning.Kind kind : Warning.Kind.values()) {
                        gauge.call(fleet.listWarnings(kind).size(), kind.name().toLowerCase(Locale.ROOT));
                    }
                },
                "kind");
        addFleetGauge(
                "journal_bytes",
                "Size of the journal in the source",
                (fleet, gauge) -> gauge.call((double) fleet.source().journalBytes()));
        addFleetGauge(
                "journal_age_seconds",
                "Age of the oldest horizon in the journal",
                (fleet, gauge) -> gauge.call(fleet.source().journalAgeMillis() / 1000.0));
        addFleetGauge(
                "oldest_transaction_seconds",
                "Age of the oldest open writing transaction in the source",
                (fleet, gauge) -> {
                    FleetStatus.OldestTransaction oldest = fleet.source().oldestTransaction();
                    gauge.call(oldest == null ? 0 : oldest.ageMillis() / 1000.0);
                });
    }

    private void registerEdgeMetrics() {
        addFleetGauge(
                "edge_state",
                "1 for the edge's current state",
                (fleet, gauge) -> fleet.edges()
                        .forEach(edge ->
                                gauge.call(1, edge.name(), edge.state().name().toLowerCase(Locale.ROOT))),
                "edge",
                "state");
        addFleetGauge(
                "edge_lag_seconds",
                "Age of the oldest horizon that the edge lacks, or 0 while it is down",
                (fleet, gauge) -> fleet.edges().forEach(edge -> gauge.call(edge.lagMillis() / 1000.0, edge.name())),
                "edge");
    }

    private void registerOfficeMetrics() {
        addOfficeGauge(
                "state",
                "1 for the office's current state",
                (office, gauge) -> gauge.call(
                        1, office.toDeviceId().toString(), office.state().name().toLowerCase(Locale.ROOT)),
                "office",
                "state");
        addOfficeGauge(
                "lag_seconds",
                "Age of the oldest committed change that the office lacks",
                (office, gauge) -> gauge.call(
                        office.lagMillis() / 1000.0, office.toDeviceId().toString()),
                "office");
        addOfficeGauge(
                "rows",
                "Replicated rows in the office database",
                (office, gauge) -> gauge.call(
                        (double) office.rowCount(), office.toDeviceId().toString()),
                "office");
        addOfficeGauge(
                "repaired_rows",
                "Rows that audits have repaired in the office's current session",
                (office, gauge) -> gauge.call(
                        (double) office.repairedRowCount(), office.toDeviceId().toString()),
                "office");
        addOfficeGauge(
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
            String name,
            String help,
            BiConsumer<OfficeStatus, GaugeWithCallback.Callback> reader,
            String... labelNames) {
        addFleetGauge(
                "office_" + name,
                help,
                (fleet, gauge) -> fleet.offices().forEach(office -> reader.accept(office, gauge)),
                labelNames);
    }

    private void addFleetGauge(
            String name,
            String help,
            BiConsumer<FleetStatus, GaugeWithCallback.Callback> reader,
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
