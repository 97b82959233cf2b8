package dev.slicerelay.capture;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.testkit.Database;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Runs one or two random migrations between the passes of a feed. None changes which data is confidential, so the feed must follow it or
 * pause, and init with the current names must end the pause.
 */
final class RulesMigrationTrial {
    private static final int PASS_COUNT = 14;
    private static final String SCHEMA = """
            CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1);
            CREATE TYPE visibility AS ENUM ('internal', 'public', 'draft');
            CREATE TABLE card (id int PRIMARY KEY, number text); INSERT INTO card VALUES (1, 'secret');
            CREATE TABLE product (id int PRIMARY KEY, price text, cost text); INSERT INTO product VALUES (1, 'price', 'secret');
            CREATE TABLE sale (id int PRIMARY KEY, visibility visibility, margin text DEFAULT 'secret',
                card_id int DEFAULT 1 REFERENCES card, product_id int DEFAULT 1 REFERENCES product);
            INSERT INTO sale VALUES (0, 'internal'), (1, 'public'), (2, 'draft')""";

    private final Database database;
    private final long seed;
    private final RandomGenerator random;
    private final List<String> executedSteps = new ArrayList<>();

    /** The row with id N has the label with index N modulo 3. The first label is the one that the rule excludes. */
    private final List<String> labels = new ArrayList<>(List.of("internal", "public", "draft"));

    private final List<String> formerLabels = new ArrayList<>();
    private final List<String> cardTables = new ArrayList<>(List.of("card"));
    private String table = "sale";
    private String labelColumn = "visibility";
    private String marginColumn = "margin";
    private String installedRules = "";
    private boolean isEnum = true;
    private boolean hasExchangedColumns;
    private int nameCount;
    private int rowCount = 3;

    RulesMigrationTrial(Database database, long seed) {
        this.database = database;
        this.seed = seed;
        random = new SplittableRandom(seed);
    }

    void runMigrations() throws SQLException {
        database.execute(SCHEMA);
        installRules(formatRules());
        try (TestFeed feed = TestFeed.start(database)) {
            for (int pass = 0; pass < PASS_COUNT; pass++) {
                runPass(feed);
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + " failed after: " + String.join(" | ", executedSteps), e);
        }
    }

    private void runPass(TestFeed feed) throws SQLException {
        CompletableFuture<Boolean> resumed = feed.suspendFeed();
        try {
            if (random.nextInt(6) == 0) {
                reuseLabel();
            } else {
                for (int count = random.nextInt(1, 3); count > 0; count--) {
                    runMigration();
                }
            }
            executeSql("INSERT INTO " + table + " (id, " + labelColumn + ") VALUES (" + rowCount + ", '"
                    + labels.get(rowCount++ % 3) + "')");
            endPause(feed);
        } finally {
            resumed.complete(true);
        }
        assertSlices(feed);
        if (random.nextInt(3) == 0) {
            try {
                installRules(installedRules);
            } catch (ConfigurationException e) {
                assertThat(e).hasMessageContaining("renamed");
            }
            assertSlices(feed);
        }
    }

    private void runMigration() {
        switch (random.nextInt(11)) {
            case 0, 1 -> renameLabel(random.nextInt(2), createName("label"));
            case 2, 3 -> recreateEnum();
            case 4 -> {
                executeSql("ALTER TABLE " + table + " ALTER " + labelColumn + " TYPE text"
                        + (random.nextBoolean() ? "; DROP TYPE IF EXISTS visibility" : ""));
                isEnum = false;
            }
            case 5 -> {
                String oldTable = createName("old");
                executeSql("ALTER TABLE " + table + " RENAME TO " + oldTable + "; CREATE TABLE " + table + " (LIKE "
                        + oldTable
                        + " INCLUDING ALL, FOREIGN KEY (card_id) REFERENCES card, FOREIGN KEY (product_id) REFERENCES product);"
                        + " INSERT INTO " + table + " TABLE " + oldTable + "; DROP TABLE " + oldTable);
            }
            case 6 -> table = renameObject("ALTER TABLE " + table + " RENAME TO ", "sale");
            case 7 ->
                labelColumn = renameObject("ALTER TABLE " + table + " RENAME " + labelColumn + " TO ", "visibility");
            case 8 ->
                marginColumn = renameObject("ALTER TABLE " + table + " RENAME " + marginColumn + " TO ", "margin");
            case 9 -> {
                cardTables.add(renameObject("ALTER TABLE card RENAME TO ", "card"));
                executeSql(
                        "CREATE TABLE card (id int PRIMARY KEY, number text); INSERT INTO card VALUES (1, 'secret')");
            }
            default -> exchangeColumns();
        }
    }

    private void renameLabel(int index, String name) {
        if (isEnum) {
            executeSql("ALTER TYPE visibility RENAME VALUE '" + labels.get(index) + "' TO '" + name + "'");
            formerLabels.remove(name);
            formerLabels.add(labels.set(index, name));
        }
    }

    /** This has a pass of its own. Together with a replacement of the type, it would equal an update of the rows. */
    private void reuseLabel() {
        if (!formerLabels.isEmpty()) {
            renameLabel(random.nextInt(3), formerLabels.getFirst());
        }
    }

    private void recreateEnum() {
        List<String> order = new ArrayList<>(labels);
        Collections.shuffle(order, random);
        executeSql(order.stream().collect(Collectors.joining("', '", "CREATE TYPE replacement AS ENUM ('", "');"))
                + " ALTER TABLE " + table + " ALTER " + labelColumn + " TYPE replacement USING " + labelColumn
                + "::text::replacement; DROP TYPE IF EXISTS visibility; ALTER TYPE replacement RENAME TO visibility");
        isEnum = true;
    }

    private void exchangeColumns() {
        executeSql("ALTER TABLE product RENAME price TO spare; ALTER TABLE product RENAME cost TO price;"
                + " ALTER TABLE product RENAME spare TO cost");
        hasExchangedColumns = !hasExchangedColumns;
    }

    private String renameObject(String statement, String prefix) {
        String name = createName(prefix);
        executeSql(statement + name);
        return name;
    }

    private String createName(String prefix) {
        return prefix + "_" + ++nameCount;
    }

    /** Does what an operator would if the installed rules do not fit the catalog. */
    private void endPause(TestFeed feed) throws SQLException {
        try {
            var _ = Installation.readDefinition(feed.source);
        } catch (ConfigurationException e) {
            executedSteps.add("PAUSE " + e.getMessage());
            assertThat(e).hasMessageContaining("slicerelay init");
            if (hasExchangedColumns) {
                exchangeColumns();
                endPause(feed);
            } else {
                installRules(formatRules());
            }
        }
    }

    private String formatRules() {
        return "offices: branch\nrules:\n  - {table: " + table + ", all_offices: true, where: \"" + labelColumn
                + " <> '"
                + labels.getFirst() + "'\"}\ntables:\n  " + table + ": {exclude_columns: [" + marginColumn
                + "]}\n  product: {include_columns: [id, price]}\n"
                + cardTables.stream()
                        .map(name -> "  " + name + ": {exclude: true}\n")
                        .collect(Collectors.joining());
    }

    private void installRules(String rules) throws SQLException {
        executedSteps.add("INIT " + rules);
        TestFeed.installRules(database, rules);
        installedRules = rules;
    }

    private void assertSlices(TestFeed feed) {
        executedSteps.add(DdlWorkload.HORIZON);
        feed.assertExact();
        assertThat(feed.sink.getCommits())
                .allSatisfy(commit -> assertThat(commit.tables().toString()).doesNotContain("secret"));
        Rule.Filter filter =
                requireNonNull(feed.sink.getDefinition().rules().getFirst().filter());
        assertThat(database.queryRows("SELECT id FROM " + table + " WHERE " + filter.sql() + " ORDER BY id"))
                .isEqualTo(database.queryRows("SELECT id FROM " + table + " WHERE id % 3 <> 0 ORDER BY id"));
    }

    private void executeSql(String sql) {
        executedSteps.add(sql);
        database.execute(sql);
    }
}
