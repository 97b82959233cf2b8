package dev.slicerelay.edge.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParentFailoverTest {
    private static final Endpoint OTHER_PARENT = Endpoint.parse("other:7400");
    private static final long STEP_MILLIS = 50;
    private static final long END_MILLIS = 120_000;

    private long clockMillis;
    private long otherAcceptedMicros;

    /** From the time to how long the other parent has been ready. */
    private LongUnaryOperator otherReadyMillis = _ -> Long.MAX_VALUE;

    @ParameterizedTest
    @CsvSource({"0, 1500", "1, 3000", "2, 6000", "3, 12000", "9, 12000"})
    void leavesAnUnreadyParentLaterAfterEachRecentMove(int recentMoveCount, long expectedMillis) {
        ParentFailover failover = createFailover(recentMoveCount);
        assertThat(findMoveMillis(failover, _ -> false, _ -> 0)).hasValue(expectedMillis + STEP_MILLIS);
        assertThat(failover.getCause()).isEqualTo("is not current");
    }

    @Test
    void leavesASilentParent() {
        ParentFailover failover = createFailover(0);
        assertThat(findMoveMillis(failover, _ -> true, millis -> millis)).hasValue(1_750 + STEP_MILLIS);
        assertThat(failover.getCause()).isEqualTo("is silent");
    }

    @Test
    void staysWithAParentThatIsOftenUnreadyForASecond() {
        assertThat(findMoveMillis(createFailover(0), millis -> millis % 1_200 >= 1_000, _ -> 0))
                .isEmpty();
    }

    /** Two overloaded parents are ready in turns of 5 s. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void movesOnceBetweenParentsThatAreReadyInTurns(int recentMoveCount, boolean expectsMove) {
        otherReadyMillis = millis -> millis % 10_000 < 5_000 ? millis % 10_000 : 0;
        OptionalLong moveMillis =
                findMoveMillis(createFailover(recentMoveCount), millis -> millis % 10_000 >= 5_000, _ -> 0);
        assertThat(moveMillis.isPresent()).isEqualTo(expectsMove);
    }

    @Test
    void leavesAReadyParentForALaterHistory() {
        otherAcceptedMicros = 1;
        ParentFailover failover = createFailover(3);
        assertThat(findMoveMillis(failover, _ -> true, _ -> 0)).hasValue(10_000 + STEP_MILLIS);
        assertThat(failover.getCause()).isEqualTo("has a replaced history");
    }

    private ParentFailover createFailover(int recentMoveCount) {
        return new ParentFailover(
                this::answerProbe, () -> TimeUnit.MILLISECONDS.toNanos(clockMillis), new ReadyEdge(), recentMoveCount);
    }

    private CompletableFuture<Optional<Endpoint>> answerProbe(Message.Probe probe) {
        boolean passes = otherReadyMillis.applyAsLong(clockMillis) >= probe.minReadyMillis()
                && otherAcceptedMicros >= probe.minAcceptedMicros();
        return CompletableFuture.completedFuture(passes ? Optional.of(OTHER_PARENT) : Optional.empty());
    }

    /** {@code isReady} and {@code silenceMillis} describe the followed parent at each time. */
    private OptionalLong findMoveMillis(
            ParentFailover failover, LongPredicate isReady, LongUnaryOperator silenceMillis) {
        for (; clockMillis < END_MILLIS; clockMillis += STEP_MILLIS) {
            failover.onHeartbeat(isReady.test(clockMillis));
            if (failover.pollTarget(silenceMillis.applyAsLong(clockMillis)).isPresent()) {
                return OptionalLong.of(clockMillis);
            }
        }
        return OptionalLong.empty();
    }

    private static final class ReadyEdge implements SessionAcceptor {
        @Override
        public boolean hasBeenReady(Duration duration) {
            return true;
        }

        @Override
        public long getAcceptedMicros() {
            return 0;
        }

        @Override
        public long getRelayId() {
            return 1;
        }

        @Override
        public Link.Listener openSession(Message.Hello hello, Grant grant, Link link) {
            throw new UnsupportedOperationException("no office connects");
        }
    }
}
