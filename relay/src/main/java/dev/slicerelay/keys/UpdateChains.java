package dev.slicerelay.keys;

import dev.slicerelay.keys.KeyUpdates.Update;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the updates of one table's keys in one batch to the first and the last key of each row.
 *
 * <p>Records have no order, so A to B and B to C may be one row that moved twice, or two rows. At such a key, the row that had it
 * before the batch and those that <em>arrive</em> are matched with the <em>departures</em> and with the row that has it afterwards.
 * Two match if they have the same image, or if no other assignment is possible. A row with no match counts as new.
 */
final class UpdateChains {
    private final Map<ByteBuffer, Junction> junctions = new LinkedHashMap<>();
    /** For an update, the next one of the same row. */
    private final IdentityHashMap<Update, Update> successors = new IdentityHashMap<>();

    private final Set<Update> lastUpdates = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Update> firstUpdates = new ArrayList<>();

    /** The updates to and from one key. */
    private static final class Junction {
        final List<Update> arrivals = new ArrayList<>(1);
        final List<Update> departures = new ArrayList<>(1);
        OptionalLong hashBefore = OptionalLong.empty();
        OptionalLong hashAfter = OptionalLong.empty();

        /** Whether the other rows have only passed through the key, as a deferrable one allows. */
        boolean keepsRow;

        boolean isSimple() {
            return arrivals.size() + departures.size() == 1;
        }
    }

    /** A row that has a key at some time. {@code update} is null for the row before or after the batch. */
    private record Visit(@Nullable Update update, long hash) {}

    /** Receives a key, and the key that its row had before the batch, or null if no earlier row has it now. */
    @FunctionalInterface
    interface EntryConsumer {
        void acceptEntry(byte[] key, byte @Nullable [] previousKey);
    }

    UpdateChains(List<Update> updates) {
        for (Update update : updates) {
            junctions
                    .computeIfAbsent(update.oldKey(), _ -> new Junction())
                    .departures
                    .add(update);
            junctions
                    .computeIfAbsent(update.newKey(), _ -> new Junction())
                    .arrivals
                    .add(update);
        }
    }

    /** Precedes the batch. {@code findHash} returns the hash of the row with a key, if there is one. */
    void readRowsBefore(Function<byte[], OptionalLong> findHash) {
        junctions.forEach((key, junction) -> {
            if (!junction.isSimple()) {
                junction.hashBefore = findHash.apply(copyBytes(key));
            }
        });
    }

    /** Follows the batch. See {@link #readRowsBefore} for {@code findHash}. */
    void emitEntries(Function<byte[], OptionalLong> findHash, EntryConsumer consumer) {
        junctions.forEach((key, junction) -> {
            if (junction.isSimple()) {
                firstUpdates.addAll(junction.departures);
                lastUpdates.addAll(junction.arrivals);
            } else {
                junction.hashAfter = findHash.apply(copyBytes(key));
                matchVisits(junction);
            }
        });
        Map<ByteBuffer, ByteBuffer> previousKeys = new HashMap<>();

        for (Update first : firstUpdates) {
            Update last = findLastUpdate(first);

            if (lastUpdates.contains(last)) {
                previousKeys.put(last.newKey(), first.oldKey());
            }
        }
        junctions.forEach((key, junction) -> {
            ByteBuffer previousKey = previousKeys.get(key);
            if (previousKey != null
                    ? !previousKey.equals(key)
                    : !junction.keepsRow
                            && (junction.isSimple()
                                    || junction.hashBefore.isPresent()
                                    || junction.hashAfter.isPresent())) {
                consumer.acceptEntry(copyBytes(key), previousKey == null ? null : copyBytes(previousKey));
            }
        });
    }

    /** Emits the entries of a table without a key. Rows with equal keys are identical, so any arrival may be any departure. */
    void emitMultisetEntries(EntryConsumer consumer) {
        for (Junction junction : junctions.values()) {
            for (int index = 0; index < junction.departures.size(); index++) {
                if (index < junction.arrivals.size()) {
                    successors.put(junction.arrivals.get(index), junction.departures.get(index));
                } else {
                    firstUpdates.add(junction.departures.get(index));
                }
            }
        }
        firstUpdates.forEach(
                first -> consumer.acceptEntry(copyBytes(findLastUpdate(first).newKey()), copyBytes(first.oldKey())));
    }

    private Update findLastUpdate(Update first) {
        Update last = first;
        for (Update next = first; next != null; next = successors.get(next)) {
            last = next;
        }
        return last;
    }

    private void matchVisits(Junction junction) {
        List<Visit> starts = new ArrayList<>();
        junction.hashBefore.ifPresent(hash -> starts.add(new Visit(null, hash)));
        junction.arrivals.forEach(update -> starts.add(new Visit(update, update.newHash())));
        List<Visit> ends = new ArrayList<>();
        junction.departures.forEach(update -> ends.add(new Visit(update, update.oldHash())));
        junction.hashAfter.ifPresent(hash -> ends.add(new Visit(null, hash)));
        Map<Long, List<Visit>> startsByHash =
                starts.stream().collect(Collectors.groupingBy(Visit::hash, LinkedHashMap::new, Collectors.toList()));
        Map<Long, List<Visit>> endsByHash = ends.stream().collect(Collectors.groupingBy(Visit::hash));
        startsByHash.entrySet().removeIf(group -> {
            List<Visit> candidates = endsByHash.getOrDefault(group.getKey(), List.of());
            boolean isMatch = group.getKey() != 0 && group.getValue().size() == 1 && candidates.size() == 1;
            if (isMatch) {
                linkVisits(junction, group.getValue().getFirst(), candidates.getFirst());
                endsByHash.remove(group.getKey());
            }
            return isMatch;
        });
        List<Visit> otherStarts =
                startsByHash.values().stream().flatMap(List::stream).toList();
        List<Visit> otherEnds =
                endsByHash.values().stream().flatMap(List::stream).toList();
        if (otherStarts.size() == 1 && otherEnds.size() == 1) {
            linkVisits(junction, otherStarts.getFirst(), otherEnds.getFirst());
        } else if (junction.hashBefore.isPresent()
                && junction.hashAfter.isPresent()
                && starts.size() == 2
                && ends.size() == 2) {
            // The first row must have left before the second could arrive.
            linkVisits(junction, starts.getFirst(), ends.getFirst());
            linkVisits(junction, starts.getLast(), ends.getLast());
        }
    }

    private void linkVisits(Junction junction, Visit start, Visit end) {
        Update arrival = start.update();
        Update departure = end.update();
        if (arrival != null && departure != null) {
            successors.put(arrival, departure);
        } else if (arrival != null) {
            lastUpdates.add(arrival);
        } else if (departure != null) {
            firstUpdates.add(departure);
        } else {
            junction.keepsRow = true;
        }
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(0, bytes);
        return bytes;
    }
}
