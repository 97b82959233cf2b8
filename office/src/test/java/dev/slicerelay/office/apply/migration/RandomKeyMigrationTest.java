package dev.slicerelay.office.apply.migration;

import static dev.slicerelay.office.apply.migration.RandomKeySource.ITEM_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The part of {@link RandomMigrationTest} that changes and renumbers keys and renames enum labels, several at a time, while rows
 * are parked or retained. Local values and children must never move to another row, or be lost.
 */
@ParameterizedClass
@MethodSource("dev.slicerelay.office.apply.migration.RandomMigrationTest#listSeeds")
class RandomKeyMigrationTest {
    private static final int STEP_COUNT = 24;

    private final Engine engine;
    private final RandomGenerator random;
    private final RandomKeySource source;
    private final List<String> history = new ArrayList<>();
    private final Map<Integer, String> localValues = new TreeMap<>();
    /** The items whose rows must have their local values, because no delivery could have hidden their identity. */
    private final Set<Integer> identifiedItems = new TreeSet<>();

    private Map<Integer, Integer> storedVersions = Map.of();
    private int noteCount;
    private TestOffice office;

    RandomKeyMigrationTest(int seed) {
        engine = seed % 4 == 0 ? Engine.POSTGRES : Engine.SQLITE;
        random = new SplittableRandom(seed);
        source = new RandomKeySource(random);
    }

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(engine, directory);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void keepsLocalDataWithItsRows() throws SQLException {
        deliverSchema();
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf text",
                "CREATE TABLE refused (version integer)",
                "CREATE TABLE note (item_key bigint, item_index integer)");
        office.addRefusal(
                "item", "UPDATE", "old.version <> new.version AND old.version IN (SELECT version FROM refused)");
        checkRows();
        for (int step = 0; step < STEP_COUNT; step++) {
            boolean heals = step % 4 == 3;
            if (heals || step == 0 || random.nextBoolean()) {
                changeLocalData(heals ? 0 : random.nextInt(7), step);
            }
            if (random.nextInt(12) == 0) {
                office.restartOffice();
            }
            office.setLargeDeliveries(random.nextInt(4) == 0);
            deliverStep();
            checkRows();
            office.retryExceptions();
            checkRows();
            if (heals) {
                assertThat(office.listExceptions()).as(describe("exceptions")).isEmpty();
                assertThat(storedVersions).as(describe("versions")).isEqualTo(source.getVersions());
            }
        }
    }

    private void deliverStep() {
        Map<String, String> previousRows = source.formatRows();
        Set<Integer> previousItems = source.getVersions().keySet();
        Set<Integer> previousColumnIds = source.listKeyColumnIds();
        int previousKeyId = source.getKeyId();
        List<Integer> previousKeys =
                IntStream.range(0, ITEM_COUNT).mapToObj(source::getKeyValue).toList();
        int definitionChangeCount = random.nextInt(4);
        IntStream.range(0, definitionChangeCount).forEach(_ -> source.changeDefinition());
        source.changeRows(random.nextInt(5));
        if (source.getKeyId() != previousKeyId) {
            identifiedItems.retainAll(previousItems);
            identifiedItems.retainAll(source.getVersions().keySet());
            identifiedItems.retainAll(storedVersions.keySet());
            boolean hasCommonKey =
                    source.listKeyColumnIds().contains(previousKeyId) || previousColumnIds.contains(source.getKeyId());
            // A relay that was rebuilt has no origins.
            if (!hasCommonKey || random.nextBoolean()) {
                setOrigins(previousKeys);
            }
        }
        if (definitionChangeCount > 0) {
            deliverSchema();
            return;
        }
        Map<String, String> rows = source.formatRows();
        List<String> changes = new ArrayList<>();
        rows.forEach((key, row) -> {
            if (!row.equals(previousRows.get(key))) {
                changes.add((previousRows.containsKey(key) ? "~" : "+") + row);
            }
        });
        previousRows.keySet().stream().filter(key -> !rows.containsKey(key)).forEach(key -> changes.add("-" + key));
        history.add("changes " + changes);
        office.deliverChanges(changes);
    }

    private void setOrigins(List<Integer> previousKeys) {
        boolean isCopy =
                IntStream.range(0, ITEM_COUNT).allMatch(item -> previousKeys.get(item) == source.getKeyValue(item));
        List<String> origins = source.getVersions().keySet().stream()
                .filter(_ -> !isCopy)
                .map(item -> previousKeys.get(item) + ">" + source.getKeyValue(item))
                .toList();
        history.add("origins " + origins);
        office.setOrigins(0, isCopy, origins);
    }

    private void deliverSchema() {
        office.setSchema(source.createSchema());
        history.add("key " + source.getKeyId() + " of "
                + source.createSchema().getTable(0).columns().stream()
                        .map(column -> column.name() + "#" + column.id())
                        .toList()
                + " " + source.formatRows().values());
        office.reconcileRows(source.formatRows().values().toArray(String[]::new));
    }

    /** Writes local values, and replaces the refusals and the local children with up to {@code obstacleCount} others. */
    private void changeLocalData(int obstacleCount, int step) throws SQLException {
        String key = source.createSchema().getTable(0).columns().stream()
                .filter(column -> column.id() == source.getKeyId())
                .findFirst()
                .orElseThrow()
                .name();
        office.executeSql(
                "DELETE FROM refused",
                "DROP TABLE note",
                "CREATE TABLE note (item_key bigint REFERENCES item (" + key
                        + ") ON DELETE CASCADE, item_index integer)");
        List<String> statements = new ArrayList<>();
        List<String> storedKeys = office.queryRows("SELECT version, " + key + " FROM item");
        storedVersions.forEach((item, version) -> {
            // A row that was retained through a change of the key has none.
            if (storedKeys.contains(version + "|" + source.getKeyValue(item))
                    && source.getVersions().containsKey(item)
                    && random.nextBoolean()) {
                String value = item + "/" + step;
                statements.add("UPDATE item SET shelf = '" + value + "' WHERE version = " + version);
                localValues.put(item, value);
                identifiedItems.add(item);
            }
        });
        for (int obstacle = 0; obstacle < obstacleCount; obstacle++) {
            int version = storedVersions.getOrDefault(random.nextInt(ITEM_COUNT), -1);
            statements.add(
                    random.nextBoolean()
                            ? "INSERT INTO refused VALUES (" + version + ")"
                            : "INSERT INTO note SELECT " + key + ", version % " + ITEM_COUNT + " FROM item WHERE " + key
                                    + " IS NOT NULL AND version = " + version);
        }
        history.add(statements.toString());
        office.executeSql(statements.toArray(String[]::new));
        noteCount = office.queryRows("SELECT 1 FROM note").size();
    }

    private void checkRows() throws SQLException {
        history.add("  office " + office.queryRows("SELECT * FROM item") + " " + office.listExceptions() + " "
                + office.queryRows("SELECT key_columns, row_key, value FROM _slicerelay_local_value"));
        Map<Integer, Integer> versions = new TreeMap<>();
        List<String> keptValues = office.queryRows("SELECT value FROM _slicerelay_local_value");
        for (String row : office.queryRows("SELECT version, shelf, grade FROM item")) {
            String[] values = row.split("\\|", -1);
            int version = Integer.parseInt(values[0]);
            int item = version % ITEM_COUNT;
            versions.merge(item, version, Math::max);
            keptValues.add(values[1]);
            assertThat(values[2]).as(describe("label of item " + item)).isEqualTo(source.getLabel(item));
            assertThat(values[1]).as(describe("local value of item " + item)).matches("null|" + item + "/.*");
        }
        for (int item : identifiedItems) {
            assertThat(office.queryRows("SELECT shelf FROM item WHERE version = " + versions.getOrDefault(item, -1)))
                    .as(describe("local value of the identified item " + item))
                    .isSubsetOf(localValues.get(item));
        }
        assertThat(keptValues).as(describe("stored and saved values")).containsAll(localValues.values());
        storedVersions = versions;
        checkNotes();
    }

    private void checkNotes() throws SQLException {
        if (noteCount > 0) {
            String parentColumn = office.readParentColumn("note");
            assertThat(office.queryRows("SELECT 1 FROM note JOIN item ON item_key = " + parentColumn
                            + " AND item_index = version % " + ITEM_COUNT))
                    .as(describe("notes that reference their items by " + parentColumn))
                    .hasSize(noteCount);
        }
    }

    private String describe(String subject) {
        return subject + " at " + engine + " after\n" + String.join("\n", history);
    }
}
