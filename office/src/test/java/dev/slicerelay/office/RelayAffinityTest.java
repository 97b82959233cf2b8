package dev.slicerelay.office;

import static dev.slicerelay.protocol.Message.Hello.ANY_RELAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayAffinityTest {
    private static final Endpoint BALANCER = new Endpoint("balancer.invalid", 7400);
    private static final long RELAY_ID = 7;

    private final RelayAffinity affinity = new RelayAffinity();

    @BeforeEach
    void receiveForFiveSeconds() {
        affinity.recordWelcome(BALANCER, RELAY_ID);
        affinity.recordProgress(true, 5_000);
    }

    @Test
    void requiresRelayOnlyAtSameAddressAndUntilCommit() {
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(RELAY_ID);
        assertThat(affinity.getRequiredRelayId(new Endpoint("other.invalid", 7400)))
                .isEqualTo(ANY_RELAY);
        affinity.recordProgress(false, 1);
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(ANY_RELAY);
    }

    @Test
    void acceptsAnyRelayAfterRejection() {
        affinity.recordRejection();
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(ANY_RELAY);
    }

    @Test
    void searchesNoLongerThanWorkOfAllConnectionsTook() {
        affinity.recordMiss(4_000);
        affinity.recordWelcome(BALANCER, RELAY_ID);
        affinity.recordProgress(true, 1_000);
        affinity.recordMiss(5_999);
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(RELAY_ID);
        affinity.recordMiss(1);
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(ANY_RELAY);
    }

    @Test
    void givesUpAfterManyQuickMissesAndForgetsWorkAtNextRelay() {
        for (int miss = 0; miss < RelayAffinity.MAX_MISS_COUNT; miss++) {
            assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(RELAY_ID);
            affinity.recordMiss(0);
        }
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(ANY_RELAY);
        affinity.recordWelcome(BALANCER, RELAY_ID + 1);
        assertThat(affinity.getRequiredRelayId(BALANCER)).isEqualTo(ANY_RELAY);
    }
}
