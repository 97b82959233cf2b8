package dev.slicerelay.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipLogTest {
    @Test
    void deletesUnusedSegmentsAndNoOtherFile(@TempDir Path directory) throws IOException {
        Path segment = Files.writeString(directory.resolve("0000000000000007-00000000000000ff.log"), "damaged");
        Path otherFile = Files.writeString(directory.resolve("2024-01.log"), "accounts");

        new MembershipLog(
                directory,
                1,
                new Position(1, 9, 0),
                new MembershipLog.Options(Duration.ofDays(1), 1 << 20, new SplittableRandom(1)));

        assertThat(segment).doesNotExist();
        assertThat(otherFile).hasContent("accounts");
    }
}
