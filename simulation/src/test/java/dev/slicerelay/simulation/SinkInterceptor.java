package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.ChangeSink;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.replica.UnionEnabler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Intercepts a feed's calls to its replica. It can kill the relay before any of them, and it reports the failures that the
 * feed would otherwise hide behind a rebuild.
 */
final class SinkInterceptor implements InvocationHandler {
    private final Environment environment;
    private final SimulatedRelay relay;
    private final Replica replica;
    private int remainingCallCount = Integer.MAX_VALUE;
    private int rebuildCount;
    private boolean isRebuilding;
    private boolean isCheckpointDue;

    /** Ends a step of the feed, which catches every {@link Exception}. */
    static final class KilledError extends Error {}

    SinkInterceptor(Environment environment, SimulatedRelay relay, Replica replica) {
        this.environment = environment;
        this.relay = relay;
        this.replica = replica;
    }

    ChangeSink createSink() {
        return (ChangeSink)
                Proxy.newProxyInstance(ChangeSink.class.getClassLoader(), new Class<?>[] {ChangeSink.class}, this);
    }

    /** Returns the number of rebuilds that have begun. */
    int getRebuildCount() {
        return rebuildCount;
    }

    /** Throws {@link KilledError} after {@code callCount} more calls. */
    void scheduleKill(int callCount) {
        remainingCallCount = callCount;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (remainingCallCount-- == 0) {
            throw new KilledError();
        }
        rebuildCount += method.getName().equals("beginRebuild") ? 1 : 0;
        try {
            Object result = method.invoke(replica, arguments);
            recordCall(method.getName(), arguments);
            return result;
        } catch (InvocationTargetException e) {
            if (!relay.disk.mayBeDamaged()
                    || !(e.getCause() instanceof MalformedDataException
                            || e.getCause() instanceof CompletionException)) {
                throw new AssertionError(relay.name + " failed in " + method.getName() + ": " + e.getCause(), e);
            }
            environment.recordCoverage(CoveragePoint.RELAY_FOUND_DAMAGE);
            throw e.getCause();
        }
    }

    private void recordCall(String methodName, Object[] arguments) {
        switch (methodName) {
            case "beginRebuild" -> {
                environment.traceEvent(relay.name + " rebuilds");
                relay.disk.markRebuilt();
                if (environment.random.nextInt(3) == 0) {
                    UnionEnabler.enableUnions(replica);
                    environment.recordCoverage(CoveragePoint.STORE_WITH_UNIONS);
                }
                isRebuilding = true;
                isCheckpointDue = true;
            }
            case "changeDefinition" -> {
                environment.recordCoverage(CoveragePoint.DEFINITION_CHANGE_WITHOUT_REBUILD);
                isCheckpointDue = true;
            }
            case "prepareDefinition", "abandonPreparation" ->
                environment.traceEvent(relay.name + " calls " + methodName);
            case "commitBatch" -> recordCommit((Position) arguments[0]);
            case "reportBlocked" -> {
                boolean isPreparing = arguments[0].toString().startsWith("preparing");
                environment.recordCoverageIf(isPreparing, CoveragePoint.ACTIVATION_BEFORE_PREPARATION);
                assertThat(isPreparing || relay.disk.mayBeDamaged())
                        .as("%s is blocked: %s", relay.name, arguments[0])
                        .isTrue();
            }
            default -> {}
        }
    }

    private void recordCommit(Position position) {
        environment.traceEvent(position.horizon(), () -> relay.name + " commits " + position.horizon());
        if (isRebuilding) {
            relay.recordRebuild(position);
        }
        if (isCheckpointDue) {
            relay.writeCheckpoint();
        }
        isRebuilding = false;
        isCheckpointDue = false;
    }
}
