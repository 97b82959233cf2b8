package dev.slicerelay.admin;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Totals of the deliveries that offices have acknowledged to this relay. Thread-safe. */
public final class DeliveryStatistics {
    private final Counter rows = Counter.builder()
            .name("slicerelay_delivered_rows_total")
            .help("Row changes that offices have acknowledged to this relay")
            .withoutExemplars()
            .build();
    private final Counter bytes = Counter.builder()
            .name("slicerelay_delivered_bytes_total")
            .help("Size of the acknowledged deliveries on the wire")
            .withoutExemplars()
            .build();
    private final Histogram lag = Histogram.builder()
            .name("slicerelay_delivery_lag_seconds")
            .help("Time from a horizon's arrival at this relay to an office's acknowledgement")
            .classicOnly()
            .classicUpperBounds(0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 60, 600)
            .withoutExemplars()
            .build();

    DeliveryStatistics() {}

    public void registerMetrics(PrometheusRegistry registry) {
        registry.register(rows);
        registry.register(bytes);
        registry.register(lag);
    }

    void recordDelivery(long rowCount, long byteCount, long lagMillis) {
        rows.inc(rowCount);
        bytes.inc(byteCount);
        lag.observe(lagMillis / 1000.0);
    }

    long getRowCount() {
        return rows.getLongValue();
    }
}
