package dev.slicerelay.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlStateTest {
    /** Relays read a source that is restored at random. In the end all copies have the highest version that any relay saw. */
    @Test
    void copiesConvergeOnTheUnionOfWhatRelaysSaw() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            Map<String, ControlEntry> source = new HashMap<>();
            Map<String, ControlEntry> backup = Map.of();
            Map<String, ControlEntry> seen = new HashMap<>();
            List<ControlState> relays =
                    Stream.generate(() -> new ControlState(List.of())).limit(3).toList();
            for (int step = 0; step < 60; step++) {
                switch (random.nextInt(5)) {
                    case 0 -> backup = Map.copyOf(source);
                    case 1 -> source = new HashMap<>(backup);
                    case 2 -> {
                        synchronize(relays.get(random.nextInt(3)), source);
                        source.values().forEach(entry -> mergeEntry(seen, entry));
                    }
                    default -> mergeEntry(source, createEntry("key" + random.nextInt(8), step));
                }
            }
            source.values().forEach(entry -> mergeEntry(seen, entry));
            for (int round = 0; round < 2; round++) {
                for (ControlState relay : relays) {
                    synchronize(relay, source);
                }
            }

            assertThat(source).as("seed " + seed).isEqualTo(seen);
            relays.forEach(relay -> assertThat(relay.getEntries()).containsExactlyInAnyOrderElementsOf(seen.values()));
        }
    }

    @Test
    void savedEntriesSurviveDamageOfAllButOneFile(@TempDir Path directory) throws IOException {
        List<ControlEntry> entries = IntStream.range(0, 20)
                .mapToObj(index -> createEntry("key \"\n" + index, index))
                .toList();
        Random random = new Random(1);
        for (int iteration = 0; iteration < 200; iteration++) {
            ControlFiles files = new ControlFiles(directory, 7);
            files.saveChanges(List.of(), entries.subList(0, 19));
            files.saveChanges(List.of(new ControlState.Change(null, entries.getLast())), entries);
            for (String name : List.of(random.nextBoolean() ? "a" : "b", "c")) {
                Path file = directory.resolve("0000000000000007-" + name + ".v1");
                byte[] bytes = Files.readAllBytes(file);
                random.ints(1 + random.nextInt(20), 0, bytes.length)
                        .forEach(index -> bytes[index] = (byte) random.nextInt());
                Files.write(file, bytes);
            }

            assertThat(new ControlFiles(directory, 7).readEntries()).containsExactlyInAnyOrderElementsOf(entries);
        }
    }

    @Test
    void savedCopyIsContinuedAfterARestartAndForgetsWhatTheSourceHasLost(@TempDir Path directory) throws IOException {
        ControlEntry kept = createEntry("kept", 1);
        ControlEntry lost = createEntry("key", 5);
        ControlEntry lower = createEntry("key", 3);
        new ControlFiles(directory, 7).saveChanges(List.of(), List.of(kept));

        ControlFiles files = new ControlFiles(directory, 7);
        assertThat(files.readEntries()).containsExactly(kept);
        assertThat(files.needsRewrite()).isFalse();
        files.saveChanges(List.of(new ControlState.Change(null, lost)), List.of(kept, lost));
        assertThat(new ControlFiles(directory, 7).readEntries()).containsExactly(kept, lost);
        files.saveChanges(List.of(new ControlState.Change(lost, lower)), List.of(kept, lower));
        assertThat(new ControlFiles(directory, 7).readEntries()).containsExactly(kept, lower);

        for (String name : List.of("a", "b", "c")) {
            Path file = directory.resolve("0000000000000007-" + name + ".v1");
            Files.writeString(file, Files.readString(file).strip());
        }
        ControlFiles torn = new ControlFiles(directory, 7);
        assertThat(torn.readEntries()).containsExactly(kept, lower);
        assertThat(torn.needsRewrite()).isTrue();
    }

    private static ControlEntry createEntry(String key, long version) {
        return ControlEntry.create(key, "kind of a later release", version, "7", Map.of("step", version));
    }

    private static void synchronize(ControlState relay, Map<String, ControlEntry> source) {
        relay.mergeEntries(new ArrayList<>(source.values()), true);
        List<ControlEntry> lostEntries = relay.listLostEntries();
        lostEntries.forEach(entry -> mergeEntry(source, entry));
        relay.mergeEntries(lostEntries, false);
        assertThat(relay.listLostEntries()).isEmpty();
    }

    private static void mergeEntry(Map<String, ControlEntry> entries, ControlEntry entry) {
        entries.merge(entry.key(), entry, (stored, added) -> added.version() > stored.version() ? added : stored);
    }
}
