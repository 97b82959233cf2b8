package dev.slicerelay.finvale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FinvaleTest {
    private static final Scale SMALL_SCALE = new Scale(1, 60_000, 6, 1, 900, 3, 2);

    @Test
    void fullScaleMatchesTheSpecification() {
        Dataset dataset = new Dataset(new Scale(1, 400_000_000, 1500, 3, 300_000, 200, 40));

        assertThat(TableDefinition.ALL).hasSize(90);
        assertThat(dataset.getTotalRowCount()).isBetween(396_000_000L, 404_000_000L);
        assertThat(dataset.getRowCount("customer")).isBetween(2_900_000L, 3_100_000L);
        assertThat(dataset.getLists()).hasSizeBetween(1800, 2500);
        assertThat(dataset.getLists()).allMatch(list -> list.priceCount() >= 1000 && list.priceCount() <= 300_000);
        assertThat(dataset.getMoves()).allSatisfy(move -> {
            assertThat(move.list().priceCount()).isEqualTo(300_000);
            assertThat(move.gainers()).hasSize(200).doesNotContainAnyElementsOf(move.losers());
            assertThat(move.losers()).hasSize(40);
        });
    }

    @Test
    void sampleGivesEachOfficeItsRowsOfTheWholeFleet() {
        Dataset fleet = new Dataset(new Scale(1, 400_000_000, 1500, 3, 300_000, 200, 40));
        Dataset sample = new Dataset(new Scale(1, 400_000_000, 50, 3, 300_000, 30, 6, 1500, false));

        assertThat(sample.getTotalRowCount()).isLessThan(fleet.getTotalRowCount() / 5);
        assertThat(sample.getRowCount("product")).isEqualTo(fleet.getRowCount("product"));
        assertThat(sample.getRowCount("customer") / 50).isEqualTo(fleet.getRowCount("customer") / 1500);
        assertThat(sample.getOffices())
                .allSatisfy(office -> assertThat(findFirstPriceIds(sample, office))
                        .isNotEmpty()
                        .isEqualTo(findFirstPriceIds(fleet, office)));
    }

    @Test
    void chainMovesAListFromTwoRegionsIntoAll() {
        Dataset dataset = new Dataset(new Scale(1, 400_000_000, 20_000, 5, 300_000, 2700, 530, 20_000, true));

        assertThat(dataset.getTotalRowCount()).isBetween(396_000_000L, 404_000_000L);
        assertThat(dataset.getMoves()).allSatisfy(move -> {
            assertThat(move.gainers()).hasSize(2700).allMatch(office -> office <= 4000);
            assertThat(move.losers()).hasSize(530).allMatch(office -> office <= 4000);
            assertThat(countRegions(move.gainers())).isEqualTo(Scale.CHAIN_REGION_COUNT);
            assertThat(countRegions(move.losers())).isEqualTo(2);
        });
        long[] priceCounts = new long[20_000];
        dataset.getRegularLists()
                .forEach(list -> list.offices().forEach(office -> priceCounts[office - 1] += list.priceCount()));
        // A store has 113,000 reference and customer rows, and a price brings about 4.3 catalog rows.
        assertThat(Arrays.stream(priceCounts).min().orElseThrow()).isGreaterThan(16_000);
        assertThat(Arrays.stream(priceCounts).max().orElseThrow()).isLessThan(54_000);
    }

    private static long countRegions(List<Integer> offices) {
        return offices.stream()
                .map(office -> Scale.getRegion(office, Scale.CHAIN_REGION_COUNT))
                .distinct()
                .count();
    }

    private static List<Long> findFirstPriceIds(Dataset dataset, int office) {
        return dataset.getRegularLists().stream()
                .filter(list -> list.offices().contains(office))
                .map(PriceList::firstPriceId)
                .toList();
    }

    @Test
    void generatesThePlannedRowsAndRunsTheLoad() throws Exception {
        Dataset dataset = new Dataset(SMALL_SCALE);
        Database source = PostgresServer.getShared().createDatabase();
        Generator.generateDatabase(dataset, source);

        String countSum = TableDefinition.ALL.stream()
                .map(table -> "(SELECT count(*) FROM " + table.name() + ")")
                .collect(Collectors.joining(" + "));
        assertThat(source.queryLong("SELECT " + countSum)).isEqualTo(dataset.getTotalRowCount());
        assertThat(source.queryRows("SELECT DISTINCT product_id FROM price WHERE price_list_id = 1"))
                .hasSize(SMALL_SCALE.movedPriceCount())
                .allMatch(id -> dataset.getLists().getFirst().containsProduct(Long.parseLong(id)));

        Queue<Transaction.Commit> commits = new ConcurrentLinkedQueue<>();
        PeakLoad.Settings settings = new PeakLoad.Settings(12_000, 20, 8);
        try (PeakLoad _ = new PeakLoad(source, new TransactionMix(dataset, source), settings, commits::add)) {
            await().atMost(Duration.ofMinutes(2)).until(() -> commits.size() >= 3000);
        }
        assertThat(commits).allMatch(commit -> commit.rowCount() >= 1 && commit.rowCount() <= 20);
    }
}
