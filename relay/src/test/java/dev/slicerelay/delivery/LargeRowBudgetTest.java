package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeRowBudgetTest {
    private final LargeRowBudget budget = new LargeRowBudget(100);

    @Test
    void waitingRequestPrecedesTheNextRequestOfTheHolder() {
        assertThat(budget.tryReserveBytes("load", 500)).isTrue();
        assertThat(budget.tryReserveBytes("live", 500)).isFalse();
        budget.releaseBytes("load");

        assertThat(budget.tryReserveBytes("load", 500)).isFalse();
        assertThat(budget.tryReserveBytes("live", 500)).isTrue();
    }

    @Test
    void requestNeedNotWaitForEarlierOnesThatFitOrAreCancelled() {
        assertThat(budget.tryReserveBytes("holder", 100)).isTrue();
        assertThat(budget.tryReserveBytes("small", 10)).isFalse();
        assertThat(budget.tryReserveBytes("cancelled", 100)).isFalse();
        budget.releaseBytes("holder");
        budget.releaseBytes("cancelled");

        assertThat(budget.tryReserveBytes("last", 100)).isTrue();
    }
}
