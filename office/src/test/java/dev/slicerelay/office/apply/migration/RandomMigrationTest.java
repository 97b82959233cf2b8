package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.migration.RandomSource.Definition;
import dev.slicerelay.office.apply.migration.RandomSource.RowId;
import dev.slicerelay.office.apply.migration.RandomSource.Version;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes moves, migrations and rule changes with local columns, views, indexes, children, constraints and triggers, and checks
 * the promises after each transaction.
 */
@ParameterizedClass
@MethodSource("listSeeds")
class RandomMigrationTest {
    private static final int STEP_COUNT = 24;
    private static final int INITIAL_CHANGE_COUNT = 60;
    private static final List<String> EVENTS = List.of("INSERT", "UPDATE", "DELETE");
    /** A local CHECK refuses the later versions that are multiples of this. */
    private static final int REFUSED_DIVISOR = 13;

    private final Engine engine;
    private final RandomGenerator random;
    private final RandomSource source;
    /** The last delivered definition of each table that must exist at the office. */
    private final Map<Integer, Definition> officeTables = new TreeMap<>();

    private final Set<Integer> extendedTables = new TreeSet<>();
    private final Map<Addition, Set<Integer>> tablesByAddition = new TreeMap<>();
    private final Map<RowId, String> localValues = new TreeMap<>();
    /** The keys that have been outside the slice since their local value was written. */
    private final Set<RowId> removedKeys = new TreeSet<>();

    private final Set<RowId> notedKeys = new TreeSet<>();
    private final Set<RowId> undeletableKeys = new TreeSet<>();
    private final Map<RowId, Integer> newestVersions = new TreeMap<>();
    private final Map<RowId, Version> stored = new TreeMap<>();
    private List<RowId> orphans = List.of();
    private TestOffice office;

    private enum Addition {
        COLUMN,
        VIEW,
        INDEX,
        CHILD,
        CONSTRAINT,
        TRIGGER
    }

    RandomMigrationTest(int seed) {
        engine = seed % 4 == 0 ? Engine.POSTGRES : Engine.SQLITE;
        random = new SplittableRandom(seed);
        source = new RandomSource(random);
    }

    static IntStream listSeeds() {
        return IntStream.range(
                Integer.getInteger("slicerelay.firstSeed", 0), Integer.getInteger("slicerelay.seeds", 24));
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
    void keepsPromisesAndLocalData() throws SQLException {
        source.changeRows(INITIAL_CHANGE_COUNT, false);
        deliverSchema();
        installAdditions();
        checkPromises(false);
        for (int step = 1; step <= STEP_COUNT; step++) {
            boolean heals = step % 8 == 0;
            if (heals || random.nextBoolean()) {
                changeLocalData(heals ? 0 : random.nextInt(12));
            }
            if (random.nextInt(12) == 0) {
                office.restartOffice();
            }
            office.setLargeDeliveries(random.nextInt(4) == 0);
            Map<RowId, Version> previous = source.getSlice();
            int definitionChangeCount = random.nextBoolean() ? random.nextInt(1, 4) : 0;
            IntStream.range(0, definitionChangeCount).forEach(_ -> source.changeDefinition());
            source.changeRows(random.nextInt(16), !heals && random.nextInt(4) == 0);
            if (definitionChangeCount > 0) {
                deliverSchema();
            } else {
                deliverChanges(previous);
            }
            checkPromises(definitionChangeCount > 0);
            office.retryExceptions();
            checkPromises(false);
            checkRemovals();
            if (heals) {
                checkConvergence();
            }
        }
    }

    private void deliverSchema() {
        office.setSchema(source.createSchema());
        office.reconcileRows(
                source.getSlice().values().stream().map(source::formatRow).toArray(String[]::new));
        for (int table = 0; table < RandomSource.TABLE_NAMES.size(); table++) {
            if (source.getDefinition(table).replicated()) {
                officeTables.put(table, source.getDefinition(table));
            }
        }
    }

    private void deliverChanges(Map<RowId, Version> previous) {
        Map<RowId, Version> slice = source.getSlice();
        List<String> changes = new ArrayList<>();
        for (RowId key : listDifferences(previous, slice)) {
            Version row = slice.get(key);
            changes.add(
                    row == null
                            ? "-" + source.formatKey(key)
                            : (previous.containsKey(key) ? "~" : "+") + source.formatRow(row));
        }
        office.deliverChanges(changes);
    }

    private void installAdditions() throws SQLException {
        office.executeSql("CREATE TABLE refused (event text, table_index integer, row_id integer)");
        for (int table : officeTables.keySet()) {
            double probability = random.nextInt(4) / 3.0;
            for (Addition addition : Addition.values()) {
                if (random.nextDouble() < probability) {
                    getTables(addition).add(table);
                    extendedTables.add(table);
                    installAddition(addition, table, RandomSource.TABLE_NAMES.get(table));
                }
            }
        }
    }

    private void installAddition(Addition addition, int table, String name) throws SQLException {
        switch (addition) {
            case COLUMN -> office.executeSql("ALTER TABLE " + name + " ADD COLUMN shelf text");
            case VIEW -> office.executeSql("CREATE VIEW view" + table + " AS SELECT id, amount, remark FROM " + name);
            case INDEX -> office.executeSql("CREATE INDEX index" + table + " ON " + name + " (version, id)");
            case CHILD ->
                office.executeSql(
                        "CREATE TABLE note" + table + " (row_id integer REFERENCES " + name + " ON DELETE CASCADE)");
            case CONSTRAINT ->
                office.executeSql("ALTER TABLE " + name + " ADD COLUMN checked integer CHECK (version <= "
                        + INITIAL_CHANGE_COUNT + " OR version % " + REFUSED_DIVISOR + " <> 0)");
            case TRIGGER -> {
                for (String event : EVENTS) {
                    office.addRefusal(
                            name,
                            event,
                            (event.equals("DELETE") ? "old" : "new")
                                    + ".id IN (SELECT row_id FROM refused WHERE event = '" + event
                                    + "' AND table_index = " + table + ")");
                }
            }
        }
    }

    /** Writes local values, and replaces the refusals and the local children with up to {@code obstacleCount} others. */
    private void changeLocalData(int obstacleCount) throws SQLException {
        office.executeSql("BEGIN", "DELETE FROM refused");
        for (int table : getTables(Addition.CHILD)) {
            office.executeSql("DELETE FROM note" + table);
        }
        notedKeys.clear();
        undeletableKeys.clear();
        for (RowId key : stored.keySet()) {
            if (getTables(Addition.COLUMN).contains(key.table()) && random.nextInt(3) == 0) {
                String value = "s" + random.nextInt(1000);
                office.executeSql("UPDATE " + getOfficeTable(key.table()).name() + " SET shelf = '" + value
                        + "' WHERE id = " + key.id());
                localValues.put(key, value);
                removedKeys.remove(key);
            }
        }
        for (int obstacle = 0; obstacle < obstacleCount; obstacle++) {
            RowId key = source.drawKey();
            String event = EVENTS.get(random.nextInt(EVENTS.size()));
            if (random.nextInt(3) == 0 && getTables(Addition.CHILD).contains(key.table()) && stored.containsKey(key)) {
                office.executeSql("INSERT INTO note" + key.table() + " VALUES (" + key.id() + ")");
                notedKeys.add(key);
                undeletableKeys.add(key);
            } else if (getTables(Addition.TRIGGER).contains(key.table())) {
                office.executeSql(
                        "INSERT INTO refused VALUES ('" + event + "', " + key.table() + ", " + key.id() + ")");
                if (event.equals("DELETE")) {
                    undeletableKeys.add(key);
                }
            }
        }
        office.executeSql("COMMIT");
    }

    private void checkPromises(boolean migrated) throws SQLException {
        Map<RowId, Version> slice = source.getSlice();
        localValues.keySet().stream().filter(key -> !slice.containsKey(key)).forEach(removedKeys::add);
        stored.clear();
        List<String> tableNames = office.queryRows(
                engine == Engine.SQLITE
                        ? "SELECT name FROM sqlite_schema"
                        : "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace");
        for (int table : officeTables.keySet()) {
            if (source.getDefinition(table).replicated()
                    || extendedTables.contains(table)
                    || tableNames.contains(getOfficeTable(table).name())) {
                readRows(table);
            }
        }
        assertThat(tableNames)
                .containsAll(getTables(Addition.INDEX).stream()
                        .map(table -> "index" + table)
                        .toList());
        checkLocalObjects();

        List<RowId> previousOrphans = orphans;
        orphans = stored.values().stream()
                .filter(row -> source.isOrphan(row, stored))
                .map(Version::key)
                .toList();
        assertThat(orphans)
                .as("orphans, which must predate their key and be undeletable")
                .allMatch(key -> previousOrphans.contains(key)
                        || (migrated && addAncestors(undeletableKeys).contains(key)));
        Set<RowId> expectedEntries = listDifferences(stored, slice);
        expectedEntries.addAll(orphans);
        assertThat(office.readEntries())
                .as("entries %s for %s", office.readEntries(), stored.values())
                .map(this::parseKey)
                .containsExactlyInAnyOrderElementsOf(expectedEntries);
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(stored.size());
    }

    /** Each row is a version that the source had, is no older than an earlier one, and has its local value. */
    private void readRows(int table) throws SQLException {
        Definition definition = getOfficeTable(table);
        for (String row : office.queryRows("SELECT id, version, coalesce(parent_id, 0), " + definition.amountName()
                + ", " + (getTables(Addition.COLUMN).contains(table) ? "shelf" : "NULL") + " FROM "
                + definition.name())) {
            String[] values = row.split("\\|", -1);
            RowId key = new RowId(table, Integer.parseInt(values[0]));
            Version version = new Version(key, Integer.parseInt(values[1]), Integer.parseInt(values[2]));
            stored.put(key, version);
            assertThat(version.number())
                    .as("version of %s", key)
                    .isEqualTo(newestVersions.merge(key, version.number(), Math::max));
            assertThat(values[3]).as("amount of %s", key).matches(version.number() + "(\\.0+)?");
            assertThat(values[4])
                    .as(
                            "local value of %s, which has %s the slice",
                            key, removedKeys.contains(key) ? "returned to" : "stayed in")
                    .isEqualTo(localValues.getOrDefault(key, "null"));
        }
    }

    private void checkLocalObjects() throws SQLException {
        List<RowId> notes = new ArrayList<>();
        for (int table : getTables(Addition.CHILD)) {
            office.queryRows("SELECT row_id FROM note" + table)
                    .forEach(id -> notes.add(new RowId(table, Integer.parseInt(id))));
        }
        assertThat(notes).hasSameElementsAs(notedKeys).allMatch(stored::containsKey);
        for (int table : getTables(Addition.VIEW)) {
            assertThat(office.queryRows("SELECT remark FROM view" + table))
                    .isSubsetOf("null", getOfficeTable(table).hasRemark() ? "remark" : "null");
        }
    }

    /** A row outside the slice stays only if it is undeletable, or an ancestor of such a row or of an outdated one. */
    private void checkRemovals() {
        Set<RowId> roots = new TreeSet<>(undeletableKeys);
        roots.addAll(source.getSlice().keySet());
        assertThat(stored.keySet()).as("rows after a retry").isSubsetOf(addAncestors(roots));
    }

    /** With no refusing trigger, local child or orphan at the source, only the local CHECK can cause exceptions. */
    private void checkConvergence() {
        Map<RowId, Version> slice = source.getSlice();
        if (slice.values().stream()
                .noneMatch(row -> row.number() % REFUSED_DIVISOR == 0
                        && getTables(Addition.CONSTRAINT).contains(row.key().table()))) {
            assertThat(stored).as("rows with %s", office.readEntries()).isEqualTo(slice);
        }
    }

    /** Follows the keys of the schema, and those of tables that are no longer replicated. */
    private Set<RowId> addAncestors(Set<RowId> keys) {
        Set<RowId> result = new TreeSet<>();
        for (RowId key : keys) {
            Version row = stored.get(key);
            while (row != null && result.add(row.key())) {
                int table = row.key().table();
                row = source.isKeyFollowed(table)
                                || !source.getDefinition(table).replicated()
                        ? stored.get(row.getParent())
                        : null;
            }
        }
        return result;
    }

    private RowId parseKey(ExceptionEntry entry) {
        return new RowId(
                RandomSource.TABLE_NAMES.indexOf(entry.table().replaceAll("\\d", "")),
                Integer.parseInt(entry.key().getFirst()));
    }

    private static Set<RowId> listDifferences(Map<RowId, Version> first, Map<RowId, Version> second) {
        return new TreeSet<>(Stream.concat(first.keySet().stream(), second.keySet().stream())
                .filter(key -> !Objects.equals(first.get(key), second.get(key)))
                .toList());
    }

    private Definition getOfficeTable(int table) {
        return Objects.requireNonNull(officeTables.get(table));
    }

    private Set<Integer> getTables(Addition addition) {
        return tablesByAddition.computeIfAbsent(addition, _ -> new TreeSet<>());
    }
}
