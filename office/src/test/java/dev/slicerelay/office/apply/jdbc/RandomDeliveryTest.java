package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Moves an office between random consistent slices of {@link TestSchemas#SHOP} while the set of refused rows and of local
 * references changes, and compares it with a model after each step.
 */
class RandomDeliveryTest {
    private static final int ID_COUNT = 6;
    private static final int STEP_COUNT = 40;

    /** The slice, by {@code table|id}. */
    private Map<String, String> slice = new TreeMap<>();

    private final Set<String> refusedKeys = new TreeSet<>();
    private final Set<String> notedKeys = new TreeSet<>();
    /** The triggers that refuse rows also keep SQLite out of its bulk mode. */
    private boolean withTriggers;

    /** Unrelated held rows, with which a retry takes several steps. */
    private List<String> orphanRows = List.of();

    static Stream<Arguments> listSeeds() {
        int seedCount = Integer.getInteger("slicerelay.seeds", 12);
        return IntStream.range(0, seedCount)
                .mapToObj(seed -> Arguments.of(seed % 4 == 0 ? Engine.POSTGRES : Engine.SQLITE, seed));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void officeEqualsSliceExceptForJustifiedExceptions(Engine engine, int seed, @TempDir Path directory)
            throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        try (TestOffice office = new TestOffice(engine, directory)) {
            withTriggers = seed % 3 != 1;
            installLocalObjects(office);
            if (seed % 5 >= 3) {
                orphanRows = IntStream.range(ID_COUNT, 1100)
                        .mapToObj(id -> "label|" + id + "|missing")
                        .toList();
                office.deliverChanges(orphanRows.stream().map(row -> "+" + row).toList());
            }
            for (int step = 1; step <= STEP_COUNT; step++) {
                Map<String, String> before = readStoredRows(office);
                boolean localChange = step % 10 == 0 || random.nextInt(4) == 0;
                if (localChange) {
                    changeLocalRows(office, before.keySet(), step % 10 == 0 ? 0 : random.nextInt(6), random);
                }
                if (random.nextInt(15) == 0) {
                    office.restartOffice();
                }
                if (random.nextBoolean()) {
                    assertThat(office.computeDifference(Stream.concat(slice.values().stream(), orphanRows.stream())
                                    .toList()))
                            .isEmpty();
                }
                office.setLargeDeliveries(random.nextBoolean());
                office.deliverChunks(generateDelivery(office, random));
                checkSafety(office);
                office.retryExceptions();
                checkSafety(office);
                checkJustification(office);
                checkRetriesSettle(office);
            }
        }
    }

    private void installLocalObjects(TestOffice office) throws SQLException {
        office.deliverChanges();
        office.executeSql(
                "CREATE TABLE refused (name text)",
                "CREATE TABLE note (product_id bigint REFERENCES product ON DELETE CASCADE)");
        for (Table table : withTriggers ? TestSchemas.SHOP.tables() : List.<Table>of()) {
            for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
                String row = event.equals("DELETE") ? "old" : "new";
                office.addRefusal(
                        table.name(), event, "'" + table.name() + "|' || " + row + ".id IN (SELECT name FROM refused)");
            }
        }
    }

    private void changeLocalRows(TestOffice office, Set<String> storedKeys, int count, RandomGenerator random)
            throws SQLException {
        refusedKeys.clear();
        notedKeys.clear();
        office.executeSql("DELETE FROM refused", "DELETE FROM note");
        for (int index = 0; index < count; index++) {
            int id = random.nextInt(ID_COUNT);
            String key = TestSchemas.SHOP
                            .getTable(random.nextInt(TestSchemas.SHOP.tables().size()))
                            .name() + "|" + id;
            if (random.nextInt(4) == 0 && storedKeys.contains("product|" + id)) {
                notedKeys.add("product|" + id);
                office.executeSql("INSERT INTO note VALUES (" + id + ")");
            } else if (withTriggers) {
                refusedKeys.add(key);
                office.executeSql("INSERT INTO refused VALUES ('" + key + "')");
            }
        }
    }

    /** Returns no change, one sequence of changes, or two as in a resumed delivery. */
    private List<Message.Chunk> generateDelivery(TestOffice office, RandomGenerator random) {
        List<Message.Chunk> chunks = new ArrayList<>();
        for (int remaining = (random.nextInt(8) + 5) / 6; remaining > 0; remaining--) {
            Map<String, String> next = generateSlice(random);
            List<String> changes = new ArrayList<>();
            slice.keySet().stream().filter(key -> !next.containsKey(key)).forEach(key -> changes.add("-" + key));
            next.forEach((key, row) -> {
                if (!row.equals(slice.get(key))) {
                    changes.add((slice.containsKey(key) == (random.nextInt(20) > 0) ? "~" : "+") + row);
                }
            });
            chunks.addAll(office.encodeChanges(changes));
            slice = next;
        }
        return chunks;
    }

    private Map<String, String> generateSlice(RandomGenerator random) {
        Map<String, String> rows = new TreeMap<>(slice);
        for (int remaining = random.nextInt(1, 25); remaining > 0; remaining--) {
            String table = TestSchemas.SHOP
                    .getTable(random.nextInt(TestSchemas.SHOP.tables().size()))
                    .name();
            String key = table + "|" + random.nextInt(ID_COUNT);
            String parent = random.nextInt(4) == 0 ? "null" : Integer.toString(random.nextInt(ID_COUNT));
            String code = "c" + random.nextInt(ID_COUNT);
            if (table.equals("product")) {
                String previous = rows.get(key);
                String freedCode = previous == null ? "null" : previous.split("\\|", -1)[2];
                rows.replaceAll((other, row) -> other.startsWith("product") ? row.replace(code, freedCode) : row);
            }
            rows.put(
                    key,
                    key + "|"
                            + switch (table) {
                                case "product" -> code + "|n" + random.nextInt(100) + "|" + parent;
                                case "price" -> parent + "|" + random.nextInt(100) + ".25";
                                case "label" -> code;
                                default -> "n" + random.nextInt(100) + "|" + parent;
                            });
            if (random.nextInt(8) == 0) {
                rows.remove(key);
            }
        }
        for (List<String> orphans = findOrphans(rows); !orphans.isEmpty(); orphans = findOrphans(rows)) {
            rows.values().removeAll(orphans);
        }
        return rows;
    }

    /** No orphan exists, no local row is lost, and the exceptions are exactly the rows that differ from the slice. */
    private void checkSafety(TestOffice office) throws SQLException {
        Map<String, String> stored = readStoredRows(office);
        assertThat(findOrphans(stored)).isEmpty();
        assertThat(office.queryRows("SELECT DISTINCT 'product|' || product_id FROM note"))
                .hasSameElementsAs(notedKeys);
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(stored.size());
        List<String> differing = Stream.concat(stored.keySet().stream(), slice.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(stored.get(key), slice.get(key)))
                .toList();
        assertThat(readEntries(office))
                .map(RandomDeliveryTest::formatKey)
                .containsExactlyInAnyOrderElementsOf(differing);
    }

    /** Each exception follows, through references or unique values, from a refusal or a local reference. */
    private void checkJustification(TestOffice office) throws SQLException {
        Map<String, String> stored = readStoredRows(office);
        Set<String> unjustified = readEntries(office).stream()
                .map(RandomDeliveryTest::formatKey)
                .collect(Collectors.toCollection(TreeSet::new));
        Deque<String> causes = unjustified.stream()
                .filter(key -> refusedKeys.contains(key) || (notedKeys.contains(key) && !slice.containsKey(key)))
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!causes.isEmpty()) {
            unjustified.removeAll(causes);
            String cause = causes.remove();
            for (String key : unjustified) {
                List<String> released = new ArrayList<>(listProvided(stored.get(key)));
                released.removeAll(listProvided(slice.get(key)));
                if (listProvided(slice.get(cause)).contains(findReference(slice.get(key)))
                        || released.contains(findReference(stored.get(cause)))
                        || !Collections.disjoint(listProvided(slice.get(key)), listProvided(stored.get(cause)))
                        || !Collections.disjoint(released, listProvided(slice.get(cause)))) {
                    causes.add(key);
                }
            }
        }
        assertThat(unjustified)
                .as(
                        "%s with refused %s, stored %s, slice %s",
                        readEntries(office), refusedKeys, stored.values(), slice.values())
                .isEmpty();
    }

    /** A retry may correct the reasons that the previous one has outdated, and the next one changes nothing. */
    private void checkRetriesSettle(TestOffice office) {
        office.retryExceptions();
        long version = office.getDatabase().getExceptionVersion();
        List<ExceptionEntry> entries = readEntries(office);
        office.retryExceptions();
        assertThat(readEntries(office)).isEqualTo(entries);
        assertThat(office.getDatabase().getExceptionVersion()).as("%s", entries).isEqualTo(version);
    }

    private List<ExceptionEntry> readEntries(TestOffice office) {
        Map<Boolean, List<ExceptionEntry>> entries = office.readEntries().stream()
                .collect(Collectors.partitioningBy(
                        entry -> Integer.parseInt(entry.key().getFirst()) < ID_COUNT));
        assertThat(entries.get(false)).hasSameSizeAs(orphanRows);
        return Objects.requireNonNull(entries.get(true));
    }

    private static String formatKey(ExceptionEntry entry) {
        return entry.table() + "|" + entry.key().getFirst();
    }

    private static Map<String, String> readStoredRows(TestOffice office) throws SQLException {
        Map<String, String> rows = new TreeMap<>();
        for (Table table : TestSchemas.SHOP.tables()) {
            for (String row : office.queryRows("SELECT '" + table.name() + "', * FROM " + table.name())) {
                rows.put(listProvided(row).getFirst(), row);
            }
        }
        return rows;
    }

    private static List<String> findOrphans(Map<String, String> rows) {
        Set<String> provided = rows.values().stream()
                .flatMap(row -> listProvided(row).stream())
                .collect(Collectors.toSet());
        return rows.values().stream()
                .filter(row -> !findReference(row).endsWith("null") && !provided.contains(findReference(row)))
                .toList();
    }

    /** Returns the row's key and, for a product, its code. */
    private static List<String> listProvided(@Nullable String row) {
        if (row == null) {
            return List.of();
        }
        String[] values = row.split("\\|", -1);
        String key = values[0] + "|" + values[1];
        return values[0].equals("product") && !values[2].equals("null") ? List.of(key, values[2]) : List.of(key);
    }

    /** Returns the value that the row references. It ends in "null" if there is none. */
    private static String findReference(@Nullable String row) {
        if (row == null) {
            return "null";
        }
        String[] values = row.split("\\|", -1);
        return switch (values[0]) {
            case "price" -> "product|" + values[2];
            case "label" -> values[2];
            case "store" -> "staff|" + values[3];
            case "staff" -> "store|" + values[3];
            default -> "kind|" + values[values.length - 1];
        };
    }
}
