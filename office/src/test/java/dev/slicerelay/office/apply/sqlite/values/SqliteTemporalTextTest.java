package dev.slicerelay.office.apply.sqlite.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.ValueKind;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteTemporalTextTest {
    private static final LocalDateTime EPOCH = LocalDate.of(2000, 1, 1).atStartOfDay();
    private static final DateTimeFormatter FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSS", Locale.ROOT);

    private final SqliteTemporalText text = new SqliteTemporalText();

    @Test
    void parsesTheStoredFormOfEveryYear() {
        Random random = new Random(1);
        for (int year = 1; year <= 9999; year++) {
            LocalDateTime time = LocalDate.of(year, 1, 1)
                    .atStartOfDay()
                    .plus(random.nextLong(365 * 86_400_000_000L), ChronoUnit.MICROS);
            long micros = ChronoUnit.MICROS.between(EPOCH, time);
            assertThat(text.parseValue(ValueKind.TIMESTAMP, FORMAT.format(time)))
                    .isEqualTo(micros);
            assertThat(text.parseValue(ValueKind.TIMESTAMPTZ, FORMAT.format(time) + "Z"))
                    .isEqualTo(micros);
            assertThat(text.parseValue(ValueKind.DATE, time.toLocalDate().toString()))
                    .isEqualTo(ChronoUnit.DAYS.between(EPOCH.toLocalDate(), time.toLocalDate()));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2023-02-29",
                "2024-13-01",
                "0000-01-01",
                "2024/01/01",
                "2024-01-0é",
                "2024-1-011",
                "          ",
                "~~~~~~~~~~",
                "infinity"
            })
    void parsesNoOtherSpelling(String date) {
        assertThat(text.parseValue(ValueKind.DATE, date)).isEqualTo(SqliteTemporalText.NOT_PARSED);
        assertThat(text.parseValue(ValueKind.TIMESTAMP, date + "T00:00:00.000000"))
                .isEqualTo(SqliteTemporalText.NOT_PARSED);
    }
}
