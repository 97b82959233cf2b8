package dev.slicerelay.sqlitefile.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskSpeedTest {
    private static final int BYTE_COUNT = 500_000;

    private static boolean isSlow(int mergeCount, int... readMillis) {
        DiskSpeed speed = new DiskSpeed();
        for (int millis : readMillis) {
            speed.recordRead(BYTE_COUNT, millis * 1_000_000L, mergeCount);
        }
        return speed.isSlow();
    }

    @Test
    void isSlowOnlyIfEveryReadWasSlowForItsShare() {
        assertThat(isSlow(1, 15, 15, 15)).isTrue();
        assertThat(isSlow(1, 15, 15)).isFalse();
        assertThat(isSlow(1, 15, 1, 15, 15, 15)).isFalse();
        assertThat(isSlow(8, 15, 15, 15)).isFalse();
    }
}
