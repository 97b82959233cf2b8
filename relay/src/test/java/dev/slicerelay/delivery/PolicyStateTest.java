package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.DeliveryPolicy;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PolicyStateTest {
    @Test
    void resumeOfARemovalCountsOnceIfNoHorizonHadItsPause() {
        DeliveryPolicy resumed = new DeliveryPolicy(
                false, Map.of("1", new DeliveryPolicy.OfficePause(false, 1, 3, 5, Set.of(), "")), Map.of(), Set.of());

        PolicyState state = PolicyState.fromPolicy(DeliveryPolicy.UNRESTRICTED)
                .withPolicy(resumed, 6)
                .withPolicy(resumed, 9);

        assertThat(state.getResumeHorizon("1")).isEqualTo(6);
        assertThat(state.getResumeHorizon("2")).isZero();
    }
}
