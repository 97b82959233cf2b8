package dev.slicerelay.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.FleetSummary;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.model.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FleetSnapshotTest {
    private static OfficeStatus createOffice(int id, long rowCount) {
        boolean isFailing = id == 7;
        return new OfficeStatus(
                String.valueOf(id),
                null,
                isFailing ? OfficeStatus.State.FAILING : OfficeStatus.State.LIVE,
                true,
                true,
                "hq:7400",
                null,
                Position.NONE,
                0,
                0,
                rowCount,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                isFailing ? "Key (name)=(Aino)" : "",
                "",
                List.of(),
                "0.4.0",
                null);
    }

    private static FleetSnapshot createSnapshot(int officeCount) {
        return FleetSnapshot.fromStatus(
                new FleetStatus(
                        new FleetSummary(Map.of(), Map.of(), 0, 0, 0, 0),
                        new FleetStatus.Capture(0, 0, 0, false, false, null),
                        null,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        IntStream.range(0, officeCount)
                                .mapToObj(id -> createOffice(id, 10))
                                .toList()
                                .reversed()),
                Set.of("12"));
    }

    @Test
    void largeFleetExportsOnlyOfficesThatNeedAttention() {
        assertThat(createSnapshot(2000).streamExportedOffices()).hasSize(2000);
        assertThat(createSnapshot(2001).streamExportedOffices().map(OfficeStatus::office))
                .containsExactly("7", "12");
    }

    @Test
    void pageIsBoundedAndSearchFindsAnyOffice() {
        FleetSnapshot snapshot = createSnapshot(20_000);
        FleetPage page = FleetPage.fromRequest(snapshot, new Request("/", Map.of(), "", false), false);

        assertThat(Response.ofJson(page).body().length).isLessThan(150_000);
        assertThat(page.matchCount()).isEqualTo(20_000);
        assertThat(page.offices()).extracting(ListedOffice::name).startsWith("7", "0", "1", "2");
        assertThat(snapshot.searchOffices(" 1999 ", false))
                .extracting(ListedOffice::name)
                .startsWith("1999", "11999");
        assertThat(snapshot.searchOffices("0.4", false)).hasSize(20_000);
    }

    @Test
    void searchRevealsNoErrorWithoutThePassword() {
        assertThat(createSnapshot(10).searchOffices("aino", false)).isEmpty();
        assertThat(createSnapshot(10).searchOffices("aino", true)).hasSize(1);
    }

    @Test
    void collapseIsReportedUntilThePeakExpires() {
        RowCountPeaks peaks = new RowCountPeaks(0);
        long period = Duration.ofMinutes(30).toNanos();
        List<OfficeStatus> later = List.of(createOffice(1, 49), createOffice(2, 50));

        assertThat(peaks.findCollapsedKeys(List.of(createOffice(1, 100), createOffice(2, 100)), 0))
                .isEmpty();
        assertThat(peaks.findCollapsedKeys(later, period)).containsExactly("1");
        assertThat(peaks.findCollapsedKeys(later, 2 * period)).isEmpty();
    }
}
