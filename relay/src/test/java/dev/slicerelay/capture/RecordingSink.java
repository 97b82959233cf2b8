package dev.slicerelay.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.rules.Definition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the rows that a feed delivers, and every committed state. Rows are COPY lines with | between the values. */
public final class RecordingSink implements ChangeSink {
    private final List<Map<ByteBuffer, StoredRow>> tables = new ArrayList<>();
    private final Map<Integer, List<Runnable>> pendingRows = new HashMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private final Map<List<Integer>, String> replacedPartitions = new HashMap<>();
    private final Map<List<Object>, StoredRow> deletedRows = new HashMap<>();
    private final List<String> copies = new ArrayList<>();
    private @Nullable Definition definition;
    private @Nullable String blockedReason;
    private History history = new History(Map.of(), 0);
    private long confirmedNanos = System.nanoTime();
    private volatile boolean acceptsPreparations = true;
    private volatile double preparedFraction = 1;
    private volatile Runnable commitHook = () -> {};
    private volatile Runnable confirmationHook = () -> {};
    private volatile Runnable rowHook = () -> {};
    private volatile Consumer<DeliveryPolicy> policyHook = _ -> {};

    @SuppressWarnings("ArrayRecordComponent")
    private record StoredRow(int partition, byte[] image, String line) {}

    public record Commit(Position position, Map<String, List<String>> tables) {
        public List<String> getRows(String table) {
            return tables.getOrDefault(table, List.of());
        }
    }

    @Override
    public synchronized void beginRebuild(Definition newDefinition) {
        definition = newDefinition;
        copies.add("rebuild");
        tables.clear();
        newDefinition.schema().tables().forEach(_ -> tables.add(new HashMap<>()));
    }

    @Override
    public boolean canPrepare(Definition next) {
        return acceptsPreparations
                && next.schema().catalogId() == getDefinition().schema().catalogId();
    }

    @Override
    public boolean needsPreparation(Definition next) {
        return !findNewTables(next).isEmpty();
    }

    @Override
    public synchronized BitSet prepareDefinition(Definition next) {
        pendingRows.clear();
        findNewTables(next).stream().forEach(table -> pendingRows.put(table, new ArrayList<>()));
        return findNewTables(next);
    }

    private BitSet findNewTables(Definition next) {
        Schema schema = getDefinition().schema();
        SchemaDiff diff = SchemaDiff.between(schema, next.schema());
        BitSet newTables = new BitSet();
        for (int table = 0; table < next.schema().tables().size(); table++) {
            int previous = diff.getPreviousIndex(table);
            newTables.set(
                    table,
                    previous < 0
                            || !TableDiff.between(
                                            schema.getTable(previous),
                                            next.schema().getTable(table))
                                    .keepsKey());
        }
        return newTables;
    }

    @Override
    public synchronized void loadPendingRows(int table, int partition, List<byte[]> images) {
        requireNonNull(pendingRows.get(table)).add(() -> loadRows(table, partition, images));
    }

    @Override
    public double advancePreparation() {
        return preparedFraction;
    }

    @Override
    public synchronized void abandonPreparation() {
        pendingRows.clear();
    }

    @Override
    public synchronized void changeDefinition(Definition next) {
        Schema oldSchema = getDefinition().schema();
        SchemaDiff diff = SchemaDiff.between(oldSchema, next.schema());
        BitSet newTables = findNewTables(next);
        List<Map<ByteBuffer, StoredRow>> oldTables = List.copyOf(tables);
        tables.clear();
        definition = next;
        for (int table = 0; table < next.schema().tables().size(); table++) {
            tables.add(new HashMap<>());
            if (!newTables.get(table)) {
                int previous = diff.getPreviousIndex(table);
                UnaryOperator<byte[]> converter = TableDiff.between(
                                oldSchema.getTable(previous), next.schema().getTable(table))
                        .createConverter();
                for (StoredRow row : oldTables.get(previous).values()) {
                    storeRow(table, row.partition, converter.apply(row.image));
                }
            }
        }
        pendingRows.forEach((table, loads) -> {
            copies.add("prepared " + next.schema().getTable(table).name());
            loads.forEach(Runnable::run);
        });
        pendingRows.clear();
    }

    @Override
    public synchronized void updateIndexes(Definition newDefinition) {
        definition = newDefinition;
    }

    @Override
    public void loadRows(int table, int partition, List<byte[]> images) {
        images.forEach(image -> upsertRow(table, partition, image));
    }

    @Override
    public void finishPartialLoad(Position position) {}

    @Override
    public synchronized void upsertRow(int table, int partition, byte[] image) {
        rowHook.run();
        storeRow(table, partition, image);
    }

    @Override
    public synchronized void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
        Table definition = getDefinition().schema().getTable(table);
        ByteBuffer key = ByteBuffer.wrap(RowWriter.extractKey(definition, image));
        StoredRow stored = tables.get(table).getOrDefault(key, deletedRows.get(List.of(table, key)));
        upsertRow(
                table,
                partition,
                stored == null
                        ? image
                        : RowWriter.mergeRows(
                                new RowReader(definition.columns()).wrap(image),
                                new RowReader(definition.columns()).wrap(stored.image),
                                keptColumns));
    }

    private void storeRow(int table, int partition, byte[] image) {
        Schema schema = getDefinition().schema();
        Row row = new RowReader(schema.getTable(table).columns()).wrap(image);
        ByteWriter line = new ByteWriter();
        CopyText.forRows(schema, table).writeLine(row, line);
        tables.get(table)
                .put(
                        ByteBuffer.wrap(RowWriter.encodeKey(schema.getTable(table), row)),
                        new StoredRow(
                                partition,
                                image,
                                new String(line.getArray(), 0, line.size() - 1, UTF_8).replace('\t', '|')));
    }

    @Override
    public synchronized void deleteRow(int table, int partition, byte[] key) {
        StoredRow row = tables.get(table).get(ByteBuffer.wrap(key));
        if (row != null && row.partition == partition) {
            deletedRows.put(
                    List.of(table, ByteBuffer.wrap(key)), tables.get(table).remove(ByteBuffer.wrap(key)));
        }
    }

    @Override
    public synchronized void replacePartitions(int table, Set<Integer> partitions) {
        String name = getDefinition().schema().getTable(table).name();
        partitions.forEach(partition -> replacedPartitions.put(
                List.of(table, partition), partition == UNPARTITIONED ? name : "partition of " + name));
        tables.get(table).values().removeIf(row -> partitions.contains(row.partition));
    }

    @Override
    public void commitBatch(Position position) {
        commitHook.run();
        synchronized (this) {
            deletedRows.clear();
            copies.addAll(replacedPartitions.values());
            replacedPartitions.clear();
            Map<String, List<String>> rows = new TreeMap<>();
            for (int table = 0; table < tables.size(); table++) {
                rows.put(
                        getDefinition().schema().getTable(table).name(),
                        tables.get(table).values().stream()
                                .map(StoredRow::line)
                                .sorted()
                                .toList());
            }
            commits.add(new Commit(position, rows));
        }
    }

    @Override
    public void confirmCurrent(long asOfNanos, History newHistory) {
        confirmationHook.run();
        synchronized (this) {
            confirmedNanos = asOfNanos;
            history = newHistory;
            blockedReason = null;
        }
    }

    @Override
    public synchronized void reportBlocked(String reason) {
        blockedReason = reason;
    }

    @Override
    public void applyPolicy(DeliveryPolicy policy) {
        policyHook.accept(policy);
    }

    /** Sets code that receives each delivery policy on the capture thread. */
    public void setPolicyHook(Consumer<DeliveryPolicy> hook) {
        policyHook = hook;
    }

    /** Makes every change of the definition need a rebuild. */
    public void refusePreparations() {
        acceptsPreparations = false;
    }

    /** A value below 1 keeps preparations from completing. */
    public void setPreparedFraction(double fraction) {
        preparedFraction = fraction;
    }

    /** Sets code that runs on the capture thread before each commit. */
    public void setCommitHook(Runnable hook) {
        commitHook = hook;
    }

    /** Sets code that runs on the capture thread before each confirmation. */
    public void setConfirmationHook(Runnable hook) {
        confirmationHook = hook;
    }

    /** Sets code that runs before each row is stored, under this object's monitor. */
    public void setRowHook(Runnable hook) {
        rowHook = hook;
    }

    public synchronized boolean isCurrentAsOf(long nanos) {
        return confirmedNanos - nanos > 0;
    }

    @Override
    public synchronized Definition getDefinition() {
        return requireNonNull(definition);
    }

    public synchronized History getHistory() {
        return history;
    }

    public synchronized @Nullable String getBlockedReason() {
        return blockedReason;
    }

    public synchronized List<Commit> getCommits() {
        return List.copyOf(commits);
    }

    public synchronized Position getPosition() {
        return commits.isEmpty() ? Position.NONE : commits.getLast().position();
    }

    /**
     * Returns the names of the tables replaced since the last call, "partition of T" for each replaced or discarded partition,
     * "rebuild" for each rebuild, and "prepared T" for each new table.
     */
    public synchronized List<String> drainCopies() {
        List<String> result = List.copyOf(copies);
        copies.clear();
        return result;
    }
}
