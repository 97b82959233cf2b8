package dev.slicerelay.benchmark.scenario;

import dev.slicerelay.benchmark.deploy.LocalDeployment;
import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.deploy.Product;
import dev.slicerelay.benchmark.measure.HorizonLog;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.PeriodicTask;
import dev.slicerelay.benchmark.measure.Recording;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Generator;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.PriceList;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import dev.slicerelay.finvale.TransactionMix;
import dev.slicerelay.testkit.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** The operations that scenarios perform on the source. It records every transaction for the lag computation. */
public final class Workload implements AutoCloseable {
    public static final int MAXIMUM_TRANSACTION_ROW_COUNT = 20;

    private static final int FULL_MOVE_PRICE_COUNT = 300_000;
    private static final int BULK_TRANSACTION_ROW_COUNT = 1000;

    /** A prime. A transaction that updated whole pages would leave PostgreSQL no room for heap-only updates. */
    private static final long BULK_ID_STRIDE = 1_000_003;

    private final Options options;
    private final Dataset dataset;
    private final Product product;

    private final NodeControl nodeControl;
    private final TransactionMix mix;
    private final HorizonLog horizons;
    private final Recording recording;
    private final PeriodicTask horizonReader;
    private final Set<Integer> officesToVerify = new TreeSet<>();

    /** {@code nodeControl} is a {@link LocalDeployment} if all nodes run on this machine. */
    public Workload(Options options, Dataset dataset, Product product, NodeControl nodeControl) {
        this.options = options;
        this.dataset = dataset;
        this.product = product;
        this.nodeControl = nodeControl;
        mix = new TransactionMix(dataset, product.getSource());
        horizons = new HorizonLog(product.getSource());
        recording = new Recording(dataset, horizons::findHorizon);
        horizonReader = new PeriodicTask(horizons::readNewHorizons);
    }

    public Recording getRecording() {
        return recording;
    }

    /** Commits a broadcast, and returns it once every office has logged it and with it all earlier transactions. */
    public Commit drainDeliveries() throws SQLException {
        return drainDeliveriesExcept(List.of());
    }

    Commit drainDeliveriesExcept(List<Integer> stoppedOffices) throws SQLException {
        Commit broadcast = commitTransaction(Transaction.createBroadcast());
        product.waitForOffices(options.getRunningOffices().stream()
                .filter(office -> !stoppedOffices.contains(office))
                .toList());
        horizons.readNewHorizons();
        return broadcast;
    }

    /** Returns the move that is applied in the source, if any. Scenarios leave at most one applied. */
    private Optional<Move> findAppliedMove() {
        return dataset.getMoves().stream()
                .filter(move -> move.isAppliedIn(getSource()))
                .findFirst();
    }

    /** Returns a random sample of the offices, some gainers and losers, and the offices that a scenario singled out. */
    public Set<Integer> chooseOfficesToVerify() {
        List<Integer> offices = options.getRunningOffices();
        int processCount = options.getProcessOffices().size();
        verifyRandomOffices(offices.subList(0, processCount), options.getVerifiedOfficeCount());
        verifyRandomOffices(
                offices.subList(processCount, offices.size()),
                Math.max(5, options.getVerifiedOfficeCount() - processCount));
        verifyRandomOffices(options.getNamedVerifiedOffices(), Integer.MAX_VALUE);
        findAppliedMove().ifPresent(move -> {
            verifyRandomOffices(move.gainers(), 3);
            verifyRandomOffices(move.losers(), 3);
        });
        return officesToVerify;
    }

    void verifyRandomOffices(List<Integer> candidates, int count) {
        List<Integer> shuffled = new ArrayList<>(candidates);
        shuffled.retainAll(options.getLoadedOffices());
        Collections.shuffle(shuffled);
        shuffled.stream().limit(count).forEach(officesToVerify::add);
    }

    Options getOptions() {
        return options;
    }

    Dataset getDataset() {
        return dataset;
    }

    Database getSource() {
        return product.getSource();
    }

    Product getProduct() {
        return product;
    }

    NodeControl getNodeControl() {
        return nodeControl;
    }

    LocalDeployment getDeployment() {
        if (!(nodeControl instanceof LocalDeployment deployment)) {
            throw new IllegalArgumentException("relay scenarios and --links other than 0 run only on one machine");
        }
        return deployment;
    }

    /** Scales a scenario's size in proportion to the size of the move. */
    int scaleSize(long fullSize) {
        return (int) (fullSize * dataset.getScale().movedPriceCount() / FULL_MOVE_PRICE_COUNT);
    }

    /** Starts the open-loop load, and returns after the warm-up. */
    PeakLoad startLoad(int maximumRowCount) throws InterruptedException {
        return startLoad(maximumRowCount, 1);
    }

    /** The same clients offer {@code rateFactor} times the run's rate. */
    PeakLoad startLoad(int maximumRowCount, int rateFactor) throws InterruptedException {
        PeakLoad.Settings peak = options.createLoadSettings(maximumRowCount);
        PeakLoad load = new PeakLoad(
                getSource(),
                mix,
                new PeakLoad.Settings(rateFactor * peak.changeRate(), maximumRowCount, peak.clientCount()),
                recording::addCommit);
        sleepForFraction(1 / 3.0);
        return load;
    }

    /** Sleeps for {@code fraction} of {@code --seconds}, and returns that interval. */
    Interval sleepForFraction(double fraction) throws InterruptedException {
        long startMicros = Transaction.readClockMicros();
        Thread.sleep((long) (1000 * fraction * options.getSeconds()));
        return Interval.since(startMicros);
    }

    Commit commitTransaction(Transaction transaction) throws SQLException {
        try (Connection connection = getSource().connect()) {
            Commit commit = transaction.executeOn(connection);
            recording.addCommit(commit);
            return commit;
        }
    }

    /** Undoes the previous move, whose products would make {@code move} smaller, and directs load to its list. */
    void prepareMove(Move move) throws SQLException {
        Optional<Move> applied = findAppliedMove();
        if (applied.isPresent()) {
            commitMove(applied.orElseThrow().createInverse());
        }
        drainDeliveries();
        mix.setMovedList(move.list());
    }

    Commit commitMove(Move move) throws SQLException {
        Commit commit = commitTransaction(Transaction.createMove(move));
        recording.addMove(move, commit);
        return commit;
    }

    /** Creates lists with {@code priceCount} prices in all, which only {@code offices} hold. */
    List<PriceList> createLists(long priceCount, List<Integer> offices) throws Exception {
        List<PriceList> lists = Generator.appendLists(dataset, getSource(), priceCount);
        commitTransaction(Transaction.createListReassignment(lists, offices, List.of()));
        return lists;
    }

    /** Updates the prices of {@code lists} in turn and without a rate limit, {@code recordCount} times in all. */
    void updatePrices(List<PriceList> lists, long recordCount) throws Exception {
        long priceCount = lists.stream().mapToLong(PriceList::priceCount).sum();
        AtomicLong nextRecord = new AtomicLong();
        Parallel.forEach(Collections.nCopies(Parallel.CORE_COUNT, getSource()), Parallel.CORE_COUNT, source -> {
            try (Connection connection = PeakLoad.openClient(source)) {
                for (long first; (first = nextRecord.getAndAdd(BULK_TRANSACTION_ROW_COUNT)) < recordCount; ) {
                    long[] ids = LongStream.range(first, Math.min(recordCount, first + BULK_TRANSACTION_ROW_COUNT))
                            .map(index -> lists.getFirst().firstPriceId() + index * BULK_ID_STRIDE % priceCount)
                            .toArray();
                    Transaction.createPriceUpdate(lists.getFirst(), ids).executeOn(connection);
                }
            }
        });
    }

    @Override
    public void close() {
        horizonReader.close();
    }
}
