package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of more partitions than the source's lock table can hold for all connections, or for one. */
class ManyPartitionsTest {
    private static final String CREATE_TABLE = """
            CREATE TABLE {name} (id integer PRIMARY KEY, note char(500)) PARTITION BY RANGE (id);
            DO $$ BEGIN
                FOR index IN 0..99 LOOP
                    EXECUTE format('CREATE TABLE {name}_%s PARTITION OF {name} FOR VALUES FROM (%s) TO (%s) WITH (fillfactor = 10)',
                        index, index * 1000, index * 1000 + 1000);
                END LOOP;
            END $$;
            INSERT INTO {name} SELECT index * 1000 + page, '' FROM generate_series(0, 99) index, generate_series(1, {pages}) page""";

    @AutoClose
    private final PostgresServer server =
            PostgresServer.start(Map.of("fsync", "off", "max_connections", "30", "max_locks_per_transaction", "16"));

    @ParameterizedTest
    @CsvSource({"6, 20", "20, 1"})
    void copyFitsTheLockTable(int tableCount, int pagesPerPartition) throws SQLException {
        Database database = TestFeed.createDatabase(server, "");
        String[] tables =
                IntStream.range(0, tableCount).mapToObj(index -> "sale" + index).toArray(String[]::new);
        for (String table : tables) {
            database.execute(
                    CREATE_TABLE.replace("{name}", table).replace("{pages}", Integer.toString(pagesPerPartition)));
        }
        TestFeed.installRules(database, TestFeed.formatRules(tables));

        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            for (String table : tables) {
                database.execute("TRUNCATE " + table + "; INSERT INTO " + table + " VALUES (7, 'new')");
            }
            feed.resumeFeed();
            feed.assertExact();
        }

        assertThat(FileTrees.readText(server.getLogFile())).doesNotContain("out of shared memory");
    }
}
