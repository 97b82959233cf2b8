package dev.slicerelay.benchmark.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void findsHighestLevelBelowCapacityFromAnyInitialRate() throws Exception {
        for (int initialRate : List.of(100, 4000, 4757, 5657, 90_000)) {
            assertThat(RateSearch.findHighestRate(initialRate, rate -> rate <= 5000))
                    .isEqualTo(4757);
            assertThat(RateSearch.findHighestRate(initialRate, rate -> rate <= 500))
                    .isEqualTo(500);
        }
    }

    @Test
    void failsIfNoRateIsSustained() {
        assertThatThrownBy(() -> RateSearch.findHighestRate(1000, _ -> false)).hasMessageContaining("is not sustained");
    }
}
