package dev.slicerelay.delivery;

import dev.slicerelay.capture.policy.DeclaredKey;
import dev.slicerelay.keys.KeyTracer;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.SyntheticKey;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the {@link Message.KeyOrigins} of a complete transfer, a part at a time. One thread uses it at a time.
 *
 * <p>Unless a migration has replaced a table's key, a previous key is sent only if the office has it, so that it learns nothing about
 * the time before a row entered its slice.
 */
final class KeyOriginScanner {
    private static final int MAX_ORIGINS_PER_MESSAGE = 4096;

    private final Ledger ledger;
    private final ChunkEncoder encoder;
    private final String officeId;
    private final List<Plan> plans;
    private final long fromHorizon;

    private final Map<Integer, LongSet> insertedKeyHashes = new HashMap<>();
    private final Deque<Integer> remainingTables = new ArrayDeque<>();
    private Iterator<Message.KeyOrigins> messages = Collections.emptyIterator();
    private boolean isFinished;

    KeyOriginScanner(Ledger ledger, ChunkEncoder encoder, String officeId, Position from, List<Plan> plans) {
        this.ledger = ledger;
        this.encoder = encoder;
        this.officeId = officeId;
        fromHorizon = from.horizon();

        this.plans = List.copyOf(plans);
        boolean hasChanges = !from.equals(Position.NONE) && ledger.getKeyLog().hasChanges(fromHorizon);
        for (int table = 0; hasChanges && table < ledger.getSchema().tables().size(); table++) {
            if (ledger.getKeyLog().hasChanges(ledger.getSchema().getTable(table).id(), fromHorizon)
                    && (!listGroups(table, Operation.INSERT, Operation.UPDATE).isEmpty()
                            || createTracer(table).hasMigration())) {
                remainingTables.add(table);
            }
        }
        isFinished = remainingTables.isEmpty();
    }

    private KeyTracer createTracer(int table) {
        return ledger.getKeyLog()
                .createTracer(
                        ledger.getSchema().getTable(table),
                        fromHorizon,
                        plans.getLast().getTarget().horizon());
    }

    /** Returns those of {@code declaredKeys} that concern the transfer. Never blocks. */
    List<Message.DeclaredKey> listDeclarations(List<DeclaredKey> declaredKeys) {
        List<Message.DeclaredKey> declarations = new ArrayList<>();
        for (DeclaredKey declared : declaredKeys) {
            for (int table = 0;
                    fromHorizon <= declared.horizon()
                            && table < ledger.getSchema().tables().size();
                    table++) {
                Optional<KeyDeclaration> declaration =
                        declared.bindTable(ledger.getSchema().getTable(table));
                if (declaration.isPresent()
                        && createTracer(table).acceptsDeclaration(declared.horizon(), declared.match())) {
                    declarations.add(new Message.DeclaredKey(table, declaration.get()));
                }
            }
        }
        return declarations;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Returns the next message, if there is one. Unlike the other methods, it may wait for the {@link KeyLog} and the store. */
    Optional<Message.KeyOrigins> readMessage() {
        while (!messages.hasNext() && !remainingTables.isEmpty()) {
            int table = remainingTables.remove();
            messages = streamMessages(table, createTracer(table)).iterator();
        }
        Optional<Message.KeyOrigins> message = messages.hasNext() ? Optional.of(messages.next()) : Optional.empty();
        isFinished = remainingTables.isEmpty() && !messages.hasNext();
        return message;
    }

    private Stream<Message.KeyOrigins> streamMessages(int table, KeyTracer tracer) {
        Function<List<KeyOrigin>, Message.KeyOrigins> createMessage = origins ->
                new Message.KeyOrigins(table, tracer.getPreviousFormat().computeHash(), tracer.isCopy(), origins);
        if (!tracer.hasMigration()) {
            return listUpdatedRows(table, tracer).stream()
                    .gather(Gatherers.windowFixed(MAX_ORIGINS_PER_MESSAGE))
                    .map(createMessage);
        }
        Map<ByteBuffer, Integer> copyCounts = new HashMap<>();
        // An empty message announces the migration, which also concerns the rows that the office has outside its slice.
        return Stream.concat(
                Stream.of(createMessage.apply(List.of())),
                listGroups(table, Operation.INSERT, Operation.UPDATE).stream()
                        .map(group -> tracer.traceKeys(readKeys(group.get())).stream()
                                .map(origin -> origin.kind() == KeyOrigin.Kind.KNOWN
                                                && tracer.getPreviousFormat().isSynthetic()
                                        ? KeyOrigin.forKnownRow(
                                                origin.key(),
                                                SyntheticKey.numberKey(
                                                        origin.previousKey(),
                                                        copyCounts.merge(
                                                                ByteBuffer.wrap(origin.previousKey()),
                                                                1,
                                                                Integer::sum)))
                                        : origin)
                                .toList())
                        .filter(origins -> !origins.isEmpty())
                        .map(createMessage));
    }

    /** Returns the origins of a table whose keys only updates have changed. */
    private List<KeyOrigin> listUpdatedRows(int table, KeyTracer tracer) {
        KeyFormat format = tracer.getPreviousFormat();
        Deque<KeyOrigin> traced = new ArrayDeque<>();
        listGroups(table, Operation.INSERT, Operation.UPDATE)
                .forEach(group -> traced.addAll(tracer.traceKeys(readKeys(group.get()))));
        if (traced.isEmpty()) {
            return List.of();
        }
        Map<ByteBuffer, Deque<byte[]>> heldKeys = findHeldKeys(table, format, traced);
        Set<ByteBuffer> replacedKeys = new HashSet<>(heldKeys.keySet());
        List<KeyOrigin> origins = new ArrayList<>();
        for (KeyOrigin origin = traced.poll(); origin != null; origin = traced.poll()) {
            byte[] previousKey = null;
            if (origin.kind() == KeyOrigin.Kind.KNOWN) {
                if (Arrays.equals(origin.previousKey(), format.removeCopyNumber(origin.key()))) {
                    continue;
                }
                previousKey = heldKeys.getOrDefault(ByteBuffer.wrap(origin.previousKey()), new ArrayDeque<>())
                        .poll();
                byte[] firstKey =
                        format.isSynthetic() ? SyntheticKey.numberKey(origin.previousKey(), 1) : origin.previousKey();
                // The delivery omits a key that has passed to an identical row.
                if (previousKey == null
                        && ledger.isRowCurrent(officeId, table, firstKey, Long.MAX_VALUE)
                        && !isInserted(table, firstKey)
                        && replacedKeys.add(ByteBuffer.wrap(origin.previousKey()))) {
                    previousKey = firstKey;
                    traced.addAll(tracer.traceKeys(List.of(firstKey)));
                }
            }
            if (previousKey != null) {
                origins.add(KeyOrigin.forKnownRow(origin.key(), previousKey));
            } else if (!format.isSynthetic()
                    && (origin.kind() == KeyOrigin.Kind.NEW || replacedKeys.contains(ByteBuffer.wrap(origin.key())))) {
                origins.add(KeyOrigin.forNewRow(origin.key()));
            }
        }
        return origins;
    }

    private boolean isInserted(int table, byte[] key) {
        return insertedKeyHashes
                .computeIfAbsent(table, _ -> {
                    LongSet hashes = new LongOpenHashSet();
                    listGroups(table, Operation.INSERT)
                            .forEach(group ->
                                    readKeys(group.get()).forEach(inserted -> hashes.add(Hashing.hashBytes(inserted))));
                    return hashes;
                })
                .contains(Hashing.hashBytes(key));
    }

    /** Returns the keys of {@code origins} that the delivery updates or deletes, by their values without a copy number. */
    private Map<ByteBuffer, Deque<byte[]>> findHeldKeys(int table, KeyFormat format, Collection<KeyOrigin> origins) {
        Set<ByteBuffer> candidates = origins.stream()
                .flatMap(origin -> Stream.of(origin.key(), origin.previousKey()))
                .map(ByteBuffer::wrap)
                .collect(Collectors.toSet());
        Map<ByteBuffer, Deque<byte[]>> heldKeys = new HashMap<>();
        for (Supplier<RowGroup> group : listGroups(table, Operation.UPDATE, Operation.DELETE)) {
            for (byte[] key : readKeys(group.get())) {
                ByteBuffer value = ByteBuffer.wrap(format.removeCopyNumber(key));
                if (candidates.contains(value)) {
                    heldKeys.computeIfAbsent(value, _ -> new ArrayDeque<>()).add(key);
                }
            }
        }
        return heldKeys;
    }

    private List<Supplier<RowGroup>> listGroups(int table, Operation... operations) {
        List<Supplier<RowGroup>> groups = new ArrayList<>();
        for (Plan plan : plans) {
            for (Operation operation : operations) {
                plan.listGroupIndexes(table, operation).forEach(index -> groups.add(() -> plan.readGroup(index)));
            }
        }
        return groups;
    }

    private List<byte[]> readKeys(RowGroup group) {
        Table table = ledger.getSchema().getTable(group.table());
        RowReader row = new RowReader(table.columns());
        List<byte[]> keys = new ArrayList<>(group.rowCount());
        while (keys.size() < group.rowCount()) {
            for (RowGroup.Entry entry : encoder.readEntries(group, keys.size())) {
                keys.add(
                        group.operation() == Operation.DELETE
                                ? entry.image()
                                : RowWriter.encodeKey(table, row.wrap(entry.image())));
            }
        }
        return keys;
    }
}
