package dev.slicerelay.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 5000})
    void encodesMovesAndLeavesNoFile(int officeCount, @TempDir Path parent) throws IOException {
        Path directory = parent.resolve("warm-up");
        Files.writeString(Files.createDirectories(directory.resolve("store")).resolve("images-1"), "left by a crash");
        assertThat(WarmUp.runMoves(directory, officeCount, 2, () -> true)).isGreaterThan(1_000_000);
        assertThat(parent).isEmptyDirectory();
    }
}
