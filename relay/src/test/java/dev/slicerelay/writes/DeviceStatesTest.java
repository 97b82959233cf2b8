package dev.slicerelay.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.writes.DeviceBatch.Decision;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DeviceStatesTest {
    private static final Device DEVICE = new Device("1", "");

    private static Submission createSubmission() {
        return new Submission(DEVICE, List.of(), 0, DeviceStates.Progress.INITIAL, null, List.of());
    }

    @Test
    void canceledSubmissionNeitherReplacesNorClearsALaterDecision() {
        DeviceStates states = new DeviceStates();
        Submission canceled = createSubmission();
        canceled.result.cancel(false);
        Decision later = new Decision(new UUID(0, 2), 1);
        states.putDecision(createSubmission(), later);

        states.putDecision(canceled, new Decision(new UUID(0, 1), 1));
        states.putDecision(canceled, null);

        assertThat(states.findDecision(DEVICE)).isEqualTo(later);
    }
}
