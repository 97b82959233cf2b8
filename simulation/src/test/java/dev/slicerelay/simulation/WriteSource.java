package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.History;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.model.ReceiptTable.WritableTable;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A model of the source for one device's writes, with its backups. A write's id is its serial number. It inserts that number into
 * {@code sale} and adds one to {@code total}, unless it is rejected, as every seventh is.
 */
final class WriteSource {
    static final Schema SCHEMA = new Schema(
            1,
            List.of(
                    createTable(1, "sale", "serial"),
                    createTable(2, "total", "id", "amount"),
                    createTable(3, ReceiptTable.NAME, "nonce", "number", "state", "reason", "result")),
            List.of());

    private final Environment environment;
    private final List<State> presentStates = new ArrayList<>();
    private final Map<Position, State> statesByPosition = new HashMap<>();
    private long epoch = 1;

    /**
     * The source at one horizon.
     *
     * @param decisions the serial number of each decided write by its nonce, in the order of the decisions
     * @param receipts the number of each receipt in the slice by its nonce
     */
    record State(Position position, Map<Long, Long> decisions, Map<Long, Long> receipts, long lastNumber) {}

    WriteSource(Environment environment) {
        this.environment = environment;
        appendState(Map.of(), Map.of(), 0);
    }

    private static Table createTable(int id, String name, String... columnNames) {
        String writable = ReceiptTable.formatWritableTables(
                List.of(new WritableTable(1, null, false), new WritableTable(2, null, false)));
        List<Column> columns = IntStream.range(0, columnNames.length)
                .mapToObj(index -> index < 2
                        ? new Column(index + 1, columnNames[index], ValueKind.INTEGER, 0, "bigint", false)
                        : new Column(
                                index + 1,
                                columnNames[index],
                                ValueKind.TEXT,
                                0,
                                "text",
                                false,
                                index == 2 ? writable : null))
                .toList();
        return new Table(id, ReceiptTable.NAMESPACE, name, columns, List.of(0), List.of(), List.of());
    }

    static boolean isRejected(long serial) {
        return serial % 7 == 0;
    }

    static String formatOperations(long serial) {
        return "[{\"insert\": \"sale\", \"values\": {\"serial\": " + serial + "}},"
                + " {\"update\": \"total\", \"key\": {\"id\": 1}, \"add\": {\"amount\": 1}}]";
    }

    State getHead() {
        return presentStates.getLast();
    }

    State getState(Position position) {
        return requireNonNull(statesByPosition.get(position));
    }

    long getEpoch() {
        return epoch;
    }

    History getHistory() {
        Map<Long, Long> lastHorizons = new HashMap<>();
        presentStates.forEach(state ->
                lastHorizons.put(state.position().epoch(), state.position().horizon()));
        lastHorizons.put(epoch, Long.MAX_VALUE);
        return new History(lastHorizons, 0);
    }

    /** Decides the new ones among {@code writes} in one transaction, and publishes a receipt for each. */
    void decideWrites(List<OfficeWrite> writes) {
        Map<Long, Long> decisions = new LinkedHashMap<>(getHead().decisions());
        Map<Long, Long> receipts = new HashMap<>(getHead().receipts());
        long number = getHead().lastNumber();
        for (OfficeWrite write : writes) {
            long serial = Long.parseLong(write.writeId());
            assertThat(write.operations()).as("P7: a write arrives whole").isEqualTo(formatOperations(serial));
            decisions.putIfAbsent(write.nonce(), serial);
            receipts.put(write.nonce(), ++number);
        }
        appendState(decisions, receipts, number);
    }

    void deleteReceipts(Settlement settlement) {
        if (getHistory().containsPosition(settlement.position())) {
            Map<Long, Long> receipts = new HashMap<>(getHead().receipts());
            receipts.values().removeIf(number -> number <= settlement.number());
            appendState(getHead().decisions(), receipts, getHead().lastNumber());
        }
    }

    /** Returns to one of the last horizons, in a new epoch. */
    void restoreBackup() {
        int keptCount = Math.max(1, presentStates.size() - environment.random.nextInt(30));
        presentStates.subList(keptCount, presentStates.size()).clear();
        epoch++;
        decideWrites(List.of());
    }

    private void appendState(Map<Long, Long> decisions, Map<Long, Long> receipts, long lastNumber) {
        Position position = new Position(epoch, presentStates.size() + 1L, statesByPosition.size() + 1L);
        State state = new State(position, decisions, receipts, lastNumber);
        presentStates.add(state);
        statesByPosition.put(position, state);
        environment.traceEvent("source commits " + position + " with " + decisions.values());
    }

    /** Returns the chunks that take an office from {@code from}, in any history, to the head. */
    List<Message.Chunk> computeDifference(Position from) {
        List<Message.Chunk> chunks = new ArrayList<>();
        for (Operation operation : Operation.values()) {
            for (int table = 0; table < SCHEMA.tables().size(); table++) {
                Map<Long, byte[]> before = from.equals(Position.NONE) ? Map.of() : listRows(getState(from), table);
                Map<Long, byte[]> after = listRows(getHead(), table);
                List<byte[]> images = new ArrayList<>();
                (operation == Operation.DELETE ? before : after).forEach((key, image) -> {
                    if (operation == Operation.DELETE && !after.containsKey(key)) {
                        images.add(encodeRow(key));
                    } else if (operation == (before.containsKey(key) ? Operation.UPDATE : Operation.INSERT)
                            && !Arrays.equals(before.get(key), image)) {
                        images.add(image);
                    }
                });
                if (!images.isEmpty()) {
                    chunks.add(ChunkCodec.encodeChunk(SCHEMA, table, operation, null, images));
                }
            }
        }
        return chunks;
    }

    private static Map<Long, byte[]> listRows(State state, int table) {
        Map<Long, byte[]> rows = new TreeMap<>();
        List<Long> serials = state.decisions().values().stream()
                .filter(serial -> !isRejected(serial))
                .toList();
        switch (table) {
            case 0 -> serials.forEach(serial -> rows.put(serial, encodeRow(serial)));
            case 1 -> rows.put(1L, encodeRow(1, serials.size()));
            default ->
                state.receipts()
                        .forEach((nonce, number) -> rows.put(
                                nonce,
                                encodeRow(
                                        nonce,
                                        number,
                                        isRejected(requireNonNull(
                                                        state.decisions().get(nonce)))
                                                ? "rejected"
                                                : "applied",
                                        "",
                                        "[]")));
        }
        return rows;
    }

    private static byte[] encodeRow(Object... values) {
        return Images.encodeImage(values.length, column -> values[column]);
    }
}
