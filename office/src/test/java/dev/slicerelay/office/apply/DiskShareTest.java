package dev.slicerelay.office.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskShareTest {
    @Test
    void dividesTheBytesAmongTheRunningMerges(@TempDir Path directory) {
        MachineQueue registry = new MachineQueue(directory.resolve("disk.lock"), 0, Duration.ZERO);
        List<DiskShare> shares =
                Stream.generate(() -> new DiskShare(registry)).limit(20).toList();

        List<Integer> byteCounts = shares.stream().map(DiskShare::getByteCount).toList();
        shares.forEach(DiskShare::releaseBudget);

        int machineBytes = byteCounts.getFirst();
        assertThat(byteCounts.get(3)).isEqualTo(machineBytes / 4);
        assertThat(byteCounts.getLast()).isEqualTo(machineBytes / 16);
        assertThat(shares.getLast().getByteCount()).isEqualTo(machineBytes);
        shares.getLast().releaseBudget();
    }

    @Test
    void takesAllBytesIfItCannotOpenItsFile(@TempDir Path directory) {
        DiskShare share = new DiskShare(new MachineQueue(directory.resolve("missing/disk.lock"), 0, Duration.ZERO));

        assertThat(share.getByteCount()).isEqualTo(4 * 1024 * 1024);
    }
}
