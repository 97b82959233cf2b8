package dev.slicerelay.closure;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures changes of the definition of a store of {@link SyntheticFinvale} rows, between batches at the peak rate. Arguments: a
 * directory, the row count and the office count. {@code -Dbenchmark.rate=N} sets the changes per second, and {@code -Dbenchmark.changes=TEXT} selects the changes whose name has that text.
 */
public final class DefinitionChangeBenchmark {
    private static final long CHANGES_PER_SECOND = Long.getLong("benchmark.rate", 12_000);

    private final Definition base = SyntheticFinvale.createDefinition();
    private final SliceStore sliceStore;
    private final MixedWorkload workload;
    private long lastDefinitionId = base.id();

    private DefinitionChangeBenchmark(SyntheticFinvale data, SliceStore sliceStore) {
        this.sliceStore = sliceStore;
        workload = new MixedWorkload(data, sliceStore, new SplittableRandom(1));
    }

    public static void main(String[] arguments) {
        SyntheticFinvale data = new SyntheticFinvale(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
        try (SliceStore sliceStore = SliceStore.create(Path.of(arguments[0]), SyntheticFinvale.createDefinition())) {
            data.loadInto(sliceStore);
            new DefinitionChangeBenchmark(data, sliceStore).measureChanges();
        }
    }

    private void measureChanges() {
        commitBatch(0);
        IntStream.range(0, 300).forEach(_ -> commitBatch(1000));
        System.out.printf(Locale.ROOT, "loaded: %.1f bytes per row%n", computeBytesPerRow());
        Map<String, Definition> changes = new LinkedHashMap<>();
        changes.put("customer's foreign key", dropForeignKey(Entity.CUSTOMER, Entity.BRANCH));
        changes.put("predicate on price", addFilter(Entity.PRICE));
        changes.put("predicate on customer", addFilter(Entity.CUSTOMER));
        changes.put("order_line's foreign key to product", dropForeignKey(Entity.ORDER_LINE, Entity.PRODUCT));
        changes.put("price's foreign key to product", dropForeignKey(Entity.PRICE, Entity.PRODUCT));
        changes.keySet().removeIf(name -> !name.contains(System.getProperty("benchmark.changes", "")));
        for (boolean isPrepared : List.of(true, true, true, false)) {
            changes.forEach((name, definition) -> {
                measureChange("change " + name, definition, isPrepared);
                measureChange("restore " + name, base, isPrepared);
            });
        }
    }

    private void measureChange(String name, Definition next, boolean isPrepared) {
        long startNanos = System.nanoTime();
        long maxDelayNanos = 0;
        sliceStore.prepareDefinition(next);
        for (double progress = 0; isPrepared && progress < 1; ) {
            long stepStartNanos = System.nanoTime();
            progress = sliceStore.advancePreparation(new ReentrantLock());
            commitBatch((System.nanoTime() - stepStartNanos) * CHANGES_PER_SECOND / 1_000_000_000);
            maxDelayNanos = Math.max(maxDelayNanos, System.nanoTime() - stepStartNanos);
        }
        long preparedNanos = System.nanoTime();
        sliceStore.changeDefinition(next);
        int changedRowCount = commitBatch(120);
        long activatedNanos = System.nanoTime();
        double peakBytes = computeBytesPerRow();
        long maxReleaseNanos = 0;
        for (long batch = 0; batch < sliceStore.getRowCount() / 50_000; batch++) {
            long batchStartNanos = System.nanoTime();
            commitBatch(1);
            maxReleaseNanos = Math.max(maxReleaseNanos, System.nanoTime() - batchStartNanos);
        }
        System.out.printf(
                Locale.ROOT,
                "%s: preparation %.2f s, longest step %.0f ms, activation %.0f ms for %,d rows, longest later batch %.0f ms, %.1f then %.1f bytes per row%n",
                name,
                (preparedNanos - startNanos) / 1e9,
                maxDelayNanos / 1e6,
                (activatedNanos - preparedNanos) / 1e6,
                changedRowCount,
                maxReleaseNanos / 1e6,
                peakBytes,
                computeBytesPerRow());
    }

    /** Excludes one row in 1,000 from the rules of {@code entity}. */
    private Definition addFilter(Entity entity) {
        Rule.Filter filter = new Rule.Filter("id % 1000 <> 0", "id % 1000 <> 0", row -> row.getLong(0) % 1000 != 0);
        List<Rule> rules = base.rules().stream()
                .map(rule -> rule.table() == entity.ordinal()
                        ? new Rule(rule.table(), rule.selector(), filter, rule.line())
                        : rule)
                .toList();
        return new Definition(++lastDefinitionId, base.schema(), 0, true, rules);
    }

    /** A copy of a key to the currencies, which needs no edge, takes its index. The indexes in the rules therefore stay valid. */
    private Definition dropForeignKey(Entity child, Entity parent) {
        List<ForeignKey> keys = new ArrayList<>(base.schema().foreignKeys());
        ForeignKey dropped = keys.stream()
                .filter(key -> key.childTable() == child.ordinal() && key.parentTable() == parent.ordinal())
                .findFirst()
                .orElseThrow();
        keys.set(
                keys.indexOf(dropped),
                keys.stream()
                        .filter(key -> key.parentTable() == Entity.CURRENCY.ordinal())
                        .findFirst()
                        .orElseThrow());
        return new Definition(++lastDefinitionId, new Schema(1, base.schema().tables(), keys), 0, true, base.rules());
    }

    private int commitBatch(long changeCount) {
        LongStream.range(0, changeCount).forEach(_ -> workload.writeChange());
        long horizon = sliceStore.getPosition().horizon() + 1;
        int entryCount = sliceStore.commitBatch(new Position(1, horizon, 0)).size();
        sliceStore.releaseHorizons(horizon, horizon);
        return entryCount;
    }

    private double computeBytesPerRow() {
        return (double) sliceStore.getMemoryBytes() / sliceStore.getRowCount();
    }
}
