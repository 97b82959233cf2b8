package dev.slicerelay.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class MembershipLogTest {
    private static final MembershipLog.Options OPTIONS =
            new MembershipLog.Options(Duration.ofDays(1), 1 << 20, new SplittableRandom(1));

    @ParameterizedTest
    @ValueSource(longs = {5, 20})
    void keepsTwoFilesOfASmallSegmentAndOpensAtEither(long openedHorizon, @TempDir Path directory) throws IOException {
        MembershipLog log = new MembershipLog(directory, 1, new Position(1, 1, 0), OPTIONS);
        for (long horizon = 2; horizon <= 20; horizon++) {
            log.beginBatch(new Position(1, horizon, 0));
            LoggedRows rows = LoggedRows.encodeRows(0, List.of(new LoggedRows.MovedRow((int) horizon, 0, new byte[0])));
            log.prepareBuffer()
                    .appendEntry(new OfficeSet(RoaringBitmap.bitmapOf(0)), new LogEntry(horizon, 1, rows, null));
            // The checkpoints after horizon 5 fail.
            log.prepareFlush(Math.min(horizon - 1, 5)).run();
        }
        assertThat(directory.toFile().list()).hasSize(2);

        MembershipLog reopened = new MembershipLog(directory, 1, new Position(1, openedHorizon, 0), OPTIONS);
        assertThat(new OfficeHistory(reopened, tableId -> tableId, 0, 2, openedHorizon)
                        .computeToggledRows(new BitSet()))
                .contains(Map.of(0, RoaringBitmap.bitmapOfRange(3, openedHorizon + 1)));
    }

    @Test
    void deletesUnusedSegmentsAndNoOtherFile(@TempDir Path directory) throws IOException {
        Path segment = Files.writeString(directory.resolve("0000000000000007-00000000000000ff.log"), "damaged");
        Path otherFile = Files.writeString(directory.resolve("2024-01.log"), "accounts");

        new MembershipLog(directory, 1, new Position(1, 9, 0), OPTIONS);

        assertThat(segment).doesNotExist();
        assertThat(otherFile).hasContent("accounts");
    }
}
