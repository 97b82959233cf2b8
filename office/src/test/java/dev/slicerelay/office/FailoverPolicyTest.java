package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.FailoverPolicy.Cause;
import dev.slicerelay.office.FailoverPolicy.Move;
import dev.slicerelay.protocol.Endpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailoverPolicyTest {
    private static final Endpoint FIRST = new Endpoint("first", 1);
    private static final Endpoint SECOND = new Endpoint("second", 1);
    private static final Endpoint THIRD = new Endpoint("third", 1);
    private static final List<Endpoint> RELAYS = List.of(FIRST, SECOND, THIRD);

    private final Set<Endpoint> readyRelays = new HashSet<>();
    private long readyMillis = Long.MAX_VALUE;

    @Test
    void spreadsOfficesEvenlyWhateverTheListOrder() {
        Map<List<Endpoint>, Integer> officeCounts = new HashMap<>();
        for (int office = 0; office < 1_500; office++) {
            List<Endpoint> ranking = RelaySelector.rankRelays(Integer.toString(office), RELAYS);
            assertThat(ranking)
                    .containsSubsequence(RelaySelector.rankRelays(Integer.toString(office), List.of(THIRD, FIRST)));
            officeCounts.merge(ranking, 1, Integer::sum);
        }
        assertThat(officeCounts.values())
                .hasSize(6)
                .allSatisfy(count -> assertThat(count).isBetween(200, 300));
    }

    @Test
    void leavesSilentRelayOnlyAfterSuccessfulProbe() {
        FailoverPolicy policy = createPolicy(FIRST);
        assertThat(policy.chooseMove(2_000, 2_000, true, false)).isNull();
        readyRelays.add(THIRD);
        assertThat(policy.chooseMove(3_000, 3_000, false, true)).isEqualTo(new Move(THIRD, Cause.SILENT));
    }

    @Test
    void reconnectsToSameRelayIfOnlyConnectionIsDead() {
        readyRelays.add(FIRST);
        assertThat(createPolicy(FIRST).chooseMove(2_000, 2_000, true, false)).isEqualTo(new Move(FIRST, Cause.SILENT));
    }

    @Test
    void probesOtherRelaysAgainWhileSilentRelayTimesOut() {
        FailoverPolicy policy = new FailoverPolicy(
                RELAYS,
                FIRST,
                8_000,
                (candidates, _, _, _) -> candidates.contains(FIRST)
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(readyRelays.stream().findFirst()));
        assertThat(policy.chooseMove(2_000, 2_000, true, false)).isNull();
        readyRelays.add(SECOND);
        assertThat(policy.chooseMove(2_500, 2_500, true, false)).isEqualTo(new Move(SECOND, Cause.SILENT));
    }

    @Test
    void ignoresProbeThatCompletesAfterSilenceEnds() {
        CompletableFuture<Optional<Endpoint>> probe = new CompletableFuture<>();
        FailoverPolicy policy = new FailoverPolicy(RELAYS, FIRST, 8_000, (_, _, _, _) -> probe);
        assertThat(policy.chooseMove(2_000, 2_000, true, false)).isNull();
        probe.complete(Optional.of(SECOND));
        assertThat(policy.chooseMove(4_000, 0, true, false)).isNull();
    }

    @Test
    void leavesUnreadyRelayOnlyForReadyRelay() {
        FailoverPolicy policy = createPolicy(FIRST);
        for (long nowMillis = 0; nowMillis <= 700; nowMillis += 700) {
            policy.onHeartbeat(false, nowMillis);
            assertThat(policy.chooseMove(nowMillis, 0, true, false)).isNull();
        }
        readyRelays.add(SECOND);
        policy.onHeartbeat(false, 1_400);
        assertThat(policy.chooseMove(1_400, 0, true, false)).isEqualTo(new Move(SECOND, Cause.NOT_READY));
    }

    @Test
    void staysWithUnreadyRelayWhileItDeliversUpToLimit() {
        assertThat(measureTimeToMove(10_000)).isEqualTo(13_000);
        assertThat(measureTimeToMove(Long.MAX_VALUE)).isEqualTo(30_000);
    }

    @Test
    void movesToRelayThatJustRecoveredOnlyAsLastResort() {
        readyMillis = 1_000;
        readyRelays.add(FIRST);
        assertThat(measureTimeToMove(-1)).isBetween(30_000L, 34_000L);
        FailoverPolicy policy = createPolicy(SECOND);
        assertThat(policy.chooseMove(0, 0, true, false)).isNull();
        assertThat(policy.chooseMove(10_000, 0, true, false)).isNull();
        assertThat(policy.chooseMove(12_000, 2_000, true, false)).isEqualTo(new Move(FIRST, Cause.SILENT));
    }

    @Test
    void returnsToPreferredRelayOnlyWhenIdle() {
        readyRelays.addAll(RELAYS);
        FailoverPolicy policy = createPolicy(SECOND);
        assertThat(policy.chooseMove(0, 0, true, false)).isNull();
        assertThat(policy.chooseMove(10_000, 0, false, true)).isNull();
        assertThat(policy.chooseMove(11_000, 0, true, false)).isNull();
        assertThat(policy.chooseMove(20_000, 0, false, false)).isNull();
        assertThat(policy.chooseMove(20_001, 0, true, false)).isEqualTo(new Move(FIRST, Cause.NOT_PREFERRED));
    }

    private FailoverPolicy createPolicy(Endpoint current) {
        return new FailoverPolicy(
                RELAYS,
                current,
                8_000,
                (candidates, _, probe, _) -> CompletableFuture.completedFuture(candidates.stream()
                        .filter(readyRelays::contains)
                        .filter(_ -> readyMillis >= probe.minReadyMillis())
                        .findFirst()));
    }

    /** Sends unready heartbeats, with chunks until {@code lastChunkMillis}, and returns when the office moves. */
    private long measureTimeToMove(long lastChunkMillis) {
        readyRelays.add(SECOND);
        FailoverPolicy policy = createPolicy(FIRST);
        for (long nowMillis = 0; nowMillis < 60_000; nowMillis += 100) {
            if (nowMillis <= lastChunkMillis) {
                policy.onChunk(nowMillis);
            }
            policy.onHeartbeat(false, nowMillis);
            if (policy.chooseMove(nowMillis, 0, true, false) != null) {
                return nowMillis;
            }
        }
        return Long.MAX_VALUE;
    }
}
