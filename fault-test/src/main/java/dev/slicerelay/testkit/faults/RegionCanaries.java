package dev.slicerelay.testkit.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Queries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** One row for each office, with a value that compression cannot hide, by which that office's rows are found in an edge's files. */
final class RegionCanaries {
    static final String TABLE = "fault_test_canary";

    private final Map<String, String> samplesByOffice = new HashMap<>();

    RegionCanaries(Database source) {
        for (String row : source.queryRows("SELECT encode(substr(secret, 1000, 16), 'hex'), office_id FROM " + TABLE)) {
            String[] fields = row.split("\\|", 2);
            samplesByOffice.put(fields[1], new String(HexFormat.of().parseHex(fields[0]), ISO_8859_1));
        }
    }

    static void createTable(Connection connection, String officeType) throws SQLException {
        Queries.execute(
                connection,
                "CREATE TABLE " + TABLE + " (office_id " + officeType
                        + " PRIMARY KEY, version bigint, secret bytea); INSERT INTO " + TABLE
                        + " SELECT id::" + officeType + ", 0, string_agg(sha512(uuid_send(gen_random_uuid())), '')"
                        + " FROM fault_test.office, generate_series(1, 32) GROUP BY id");
    }

    /** Sends the rows through the live feed too. */
    static void updateRows(Connection connection) throws SQLException {
        Queries.execute(connection, "UPDATE " + TABLE + " SET version = version + 1");
        connection.commit();
    }

    /** Returns the offices whose row is in a file under {@code directory}. */
    Set<String> findOffices(Path directory) {
        Set<String> officeIds = new TreeSet<>();
        for (Path file : FileTrees.listNonEmptyFiles(directory)) {
            String content = readFile(file);
            samplesByOffice.forEach((officeId, sample) -> {
                if (content.contains(sample)) {
                    officeIds.add(officeId);
                }
            });
        }
        return officeIds;
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (NoSuchFileException e) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
