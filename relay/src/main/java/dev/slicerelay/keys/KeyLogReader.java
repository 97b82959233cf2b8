package dev.slicerelay.keys;

import java.util.List;
import java.util.Map;

/** Reads the changes of a {@link KeyLog} in a range of horizons, the latest first. One thread uses it. */
public final class KeyLogReader {
    private static final int PAGE_LENGTH = 2048;

    private final KeyLog log;
    private final long fromHorizon;
    private final long toHorizon;
    private long idLimit = Long.MAX_VALUE;

    /** Reads the batches that end in (fromHorizon, toHorizon]. */
    public KeyLogReader(KeyLog log, long fromHorizon, long toHorizon) {
        this.log = log;
        this.fromHorizon = fromHorizon;
        this.toHorizon = toHorizon;
    }

    public List<KeyChange> listMigrations(long tableId) {
        return List.copyOf(log.listMigrations(tableId, fromHorizon, toHorizon).reversed());
    }

    public boolean hasRows() {
        return idLimit > 0;
    }

    /** Returns the next entries, which may be none. Ids ascend with the horizons, and only they have an index. */
    public List<KeyChange.Row> readRows() {
        List<Map.Entry<Long, KeyChange.Row>> page = log.queryRows(
                "SELECT id, table_id, sequence, span, key, previous_key FROM key_change WHERE id < ? ORDER BY id DESC LIMIT ?",
                result -> {
                    long horizon = result.getLong(3) / 2;
                    return Map.entry(
                            result.getLong(1),
                            new KeyChange.Row(
                                    result.getLong(2),
                                    horizon - result.getLong(4),
                                    horizon,
                                    result.getLong(3) == KeyLog.getMigrationSequence(horizon),
                                    result.getBytes(5),
                                    result.getBytes(6)));
                },
                idLimit,
                // Most ranges are one batch with few entries.
                idLimit == Long.MAX_VALUE ? PAGE_LENGTH / 32 : PAGE_LENGTH);
        idLimit = page.isEmpty() || page.getLast().getValue().horizon() <= fromHorizon
                ? 0
                : page.getLast().getKey();
        return page.stream()
                .map(Map.Entry::getValue)
                .filter(row -> row.horizon() > fromHorizon && row.horizon() <= toHorizon)
                .toList();
    }
}
