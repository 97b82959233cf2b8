package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applies the same random changes by SQL to one database and by merges to another. */
class TreeMergeDifferentialTest {
    private static final int SEED_COUNT = Integer.getInteger("slicerelay.btreeSeeds", 32);
    private static final int ROUND_COUNT = 12;

    private interface IntegrityCheck {
        void assertIntegrity(TestDatabase database) throws Exception;
    }

    @TempDir
    Path directory;

    @Test
    void matchesSql() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            runSeed(seed, TestDatabase::assertIntegrity);
        }
    }

    @Test
    @Tag("optional")
    void passesTheIntegrityCheckOfAnotherBuild() {
        Optional<Path> program = Stream.of(
                        Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry, "sqlite3"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), "sqlite3 is not on PATH");
        for (int seed = SEED_COUNT; seed < SEED_COUNT + 8; seed++) {
            runSeed(seed, database -> {
                Process process = new ProcessBuilder(
                                program.orElseThrow().toString(),
                                database.file().toString(),
                                "PRAGMA integrity_check")
                        .redirectErrorStream(true)
                        .start();
                assertThat(process.inputReader(StandardCharsets.UTF_8).readAllLines())
                        .containsExactly("ok");
                assertThat(process.waitFor()).isZero();
            });
        }
    }

    private void runSeed(int seed, IntegrityCheck check) {
        Random random = new Random(new Random(seed).nextLong());
        // Every second seed has the smallest pages, and so the deepest trees.
        int pageSize = 512 << (seed % 2 == 0 ? 0 : seed / 2 % 8);
        TestDatabase expected = new TestDatabase(directory.resolve("expected.db"), pageSize);
        TestDatabase actual = new TestDatabase(directory.resolve("actual.db"), pageSize);
        RandomTable table = new RandomTable(random, pageSize);
        try {
            expected.executeSql(table.formatSchema());
            actual.executeSql(table.formatSchema());
            List<List<Object>> rows = List.of();
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<RandomTable.Change> changes = generateChanges(random, table, rows);
                table.applyBySql(expected, changes);
                if (random.nextInt(4) == 0) {
                    // SQL leaves free blocks, fragments and its own free list.
                    table.applyBySql(actual, changes);
                } else {
                    try (SortSpace space = new SortSpace(directory, 4096L << random.nextInt(12))) {
                        table.applyByMerge(actual, changes, space);
                    }
                    check.assertIntegrity(actual);
                }
                rows = table.readRows(expected);
                assertThat(table.readRows(actual)).isEqualTo(rows);
                assertLookups(random, table, actual, rows);
            }
            Files.delete(expected.file());
            Files.delete(actual.file());
        } catch (Exception | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + table.formatSchema(), e);
        }
    }

    private static List<RandomTable.Change> generateChanges(Random random, RandomTable table, List<List<Object>> rows) {
        List<RandomTable.Change> changes = new ArrayList<>();
        for (int remaining = random.nextInt(3) == 0 ? 0 : random.nextInt(2 << random.nextInt(5, 12));
                remaining > 0;
                remaining--) {
            changes.add(new RandomTable.Change(table.generateRow(), random.nextInt(10) == 0));
        }
        // Changes in a range, or around it, empty whole subtrees at the start, the middle and the end.
        int start = random.nextBoolean() ? random.nextInt(rows.size() + 1) : random.nextInt(3);
        int end = rows.size() - random.nextInt(random.nextBoolean() ? rows.size() + 1 : 1 << random.nextInt(6));
        boolean changesInside = random.nextBoolean();
        double changedShare = List.of(0.0, 0.005, 0.1, 0.9, 1.0, 1.0).get(random.nextInt(6));
        double deletedShare = List.of(0.0, 0.5, 1.0, 1.0).get(random.nextInt(4));
        for (int index = 0; index < rows.size(); index++) {
            if ((index >= start && index < end) == changesInside && random.nextDouble() < changedShare) {
                List<Object> row = random.nextBoolean() ? rows.get(index) : table.generateReplacement(rows.get(index));
                changes.add(new RandomTable.Change(row, random.nextDouble() < deletedShare));
            }
        }
        if (random.nextBoolean()) {
            Collections.shuffle(changes, random);
        }
        return changes;
    }

    private static void assertLookups(Random random, RandomTable table, TestDatabase database, List<List<Object>> rows)
            throws Exception {
        RandomTable.Tree index = table.indexes.get(random.nextInt(2));
        int fieldCount = 1 + random.nextInt(2);
        int rootPage = database.findRootPage(index.name());
        // The unary plus removes the affinity of a rowid.
        String sql = "SELECT 1 FROM item WHERE " + index.formatField(0) + " IS ?"
                + (fieldCount == 2 ? " AND +" + index.formatField(1) + " IS ?" : "");
        try (FileTransaction transaction = new FileTransaction(database.file(), database.pageSize());
                Connection connection = database.openConnection();
                PreparedStatement query = connection.prepareStatement(sql)) {
            KeyOrder order = index.createOrder();
            TreeCursor cursor = new InPlaceEditor(transaction).openCursor(rootPage, order);
            for (int probe = 0; probe < 100; probe++) {
                boolean isStored = !rows.isEmpty() && random.nextBoolean();
                List<Object> key = index.extractKey(
                                isStored ? rows.get(random.nextInt(rows.size())) : table.generateRow())
                        .subList(0, fieldCount);
                RecordReader record = TestRecords.wrapValues(key);
                boolean isFound = (fieldCount == 1 && key.getFirst() instanceof Long value)
                        ? cursor.seekInteger(value)
                        : cursor.seekPrefix(record, fieldCount);
                TestRecords.bindValues(query, key);
                try (ResultSet result = query.executeQuery()) {
                    assertThat(isFound).as("%s in %s", key, index).isEqualTo(result.next());
                }
                if (isFound) {
                    assertThat(order.compareRecords(cursor.readRecord(), record, fieldCount))
                            .isZero();
                }
            }
        }
    }
}
