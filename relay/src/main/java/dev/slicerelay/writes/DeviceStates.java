package dev.slicerelay.writes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.slicerelay.writes.DeviceBatch.Decision;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What a relay remembers of a device from one submission to the next. Thread-safe. */
final class DeviceStates {
    /** The last decision of each device, until the device has been told that the source may have lost it. */
    private final Map<Device, Decision> decisions = new ConcurrentHashMap<>();

    /** The devices that have left the shared lane, so that sending a write again neither brings it back there nor resets its attempts. */
    private final Cache<Device, Progress> progress =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

    /** {@code failureCount} is that of the write with {@code nonce}. */
    record Progress(Lane lane, long nonce, int failureCount) {
        static final Progress INITIAL = new Progress(Lane.SHARED, 0, 0);
    }

    @Nullable
    Decision findDecision(Device device) {
        return decisions.get(device);
    }

    /** Sets or clears the last decision, unless {@code submission} was canceled: the device's next one may have overtaken it. */
    void putDecision(Submission submission, @Nullable Decision decision) {
        decisions.compute(submission.device, (_, latest) -> submission.result.isDone() ? latest : decision);
    }

    Progress getProgress(Device device) {
        return Objects.requireNonNullElse(progress.getIfPresent(device), Progress.INITIAL);
    }

    void putProgress(Submission submission) {
        if (submission.getLane() == Lane.SHARED) {
            progress.invalidate(submission.device);
        } else {
            progress.put(submission.device, submission.getProgress());
        }
    }
}
