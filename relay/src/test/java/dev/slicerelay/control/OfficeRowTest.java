package dev.slicerelay.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.source.RecordPack;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class OfficeRowTest {
    private static final String CHARACTERS = "\"\\,() a'\n";

    private final Random random = new Random(1);

    @Test
    void splitsEveryRowThatPostgresWrites() throws SQLException {
        try (Connection connection = PostgresServer.getShared().createDatabase().connect()) {
            for (int iteration = 0; iteration < 1000; iteration++) {
                String[] fields = new String[3];
                Arrays.setAll(fields, _ -> random.nextInt(5) == 0 ? null : generateText());
                String text = Sql.queryOneRow(
                        connection, "SELECT ROW(?::text, ?::text, ?::text)::text", row -> row.getString(1), (Object[])
                                fields);

                assertThat(RecordPack.splitFields(text)).as(text).hasValue(Arrays.asList(fields));
            }
        }
    }

    @Test
    void refusesOrSplitsAnyText() {
        long splitCount = 0;
        for (int iteration = 0; iteration < 100_000; iteration++) {
            splitCount += RecordPack.splitFields("(" + generateText() + ")").isPresent() ? 1 : 0;
            RecordPack.splitFields(generateText());
        }
        assertThat(splitCount).isBetween(1L, 99_999L);
    }

    @Test
    void hashesOneInstantEquallyInEveryTimeZone() {
        assertThat(OfficeRow.hashField("{\"2020-03-01 05:44:59.5+05:45\"}"))
                .isEqualTo(OfficeRow.hashField("{\"2020-02-29 23:59:59.5+00\"}"))
                .isNotEqualTo(OfficeRow.hashField("{\"2020-02-29 23:59:59.5+01\"}"))
                .isNotEqualTo(OfficeRow.hashField("2020-99-99 23:59:59+01"));
    }

    private String generateText() {
        return random.ints(random.nextInt(7), 0, CHARACTERS.length())
                .mapToObj(index -> CHARACTERS.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}
