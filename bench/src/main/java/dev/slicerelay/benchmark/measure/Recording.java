package dev.slicerelay.benchmark.measure;

import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.PriceList;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;

/** The transactions that the harness has committed, and the offices that each one affects. Thread-safe. */
public final class Recording {
    private final Dataset dataset;
    private final LongFunction<HorizonLog.Entry> horizonOfTransaction;
    private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
    private final List<CommittedMove> moves = new CopyOnWriteArrayList<>();

    private record CommittedMove(Move move, Commit commit) {}

    public Recording(Dataset dataset, LongFunction<HorizonLog.Entry> horizonOfTransaction) {
        this.dataset = dataset;
        this.horizonOfTransaction = horizonOfTransaction;
    }

    public void addCommit(Commit commit) {
        commits.add(commit);
    }

    public void addMove(Move move, Commit commit) {
        moves.add(new CommittedMove(move, commit));
    }

    List<Commit> findCommits(Interval interval) {
        return commits.stream()
                .filter(commit -> interval.contains(commit.commitMicros()))
                .toList();
    }

    public HorizonLog.Entry findHorizon(Commit commit) {
        return horizonOfTransaction.apply(commit.transactionId());
    }

    /** Returns the earliest observed time of the commit: a client that is descheduled reads its clock late. */
    public long findCommitMicros(Commit commit) {
        return Math.min(commit.commitMicros(), findHorizon(commit).createdMicros());
    }

    BitSet findAffectedOffices(Commit commit, long horizon) {
        BitSet offices = new BitSet();
        commit.offices().forEach(offices::set);
        dataset.getLists().stream()
                .filter(commit.touchedLists())
                .forEach(list -> findHolders(list, horizon).forEach(offices::set));
        return offices;
    }

    private List<Integer> findHolders(PriceList list, long horizon) {
        List<Integer> holders = list.offices();
        for (CommittedMove committed : moves) {
            if (committed.move().list().id() == list.id()
                    && findHorizon(committed.commit()).number() <= horizon) {
                holders = committed.move().gainers();
            }
        }
        return holders;
    }
}
