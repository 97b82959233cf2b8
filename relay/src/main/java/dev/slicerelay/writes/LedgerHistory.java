package dev.slicerelay.writes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.RecentRow;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.SelectionAnalysis;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers from the batches in memory for a recent position, and through the office's catch-up for an older one. */
public final class LedgerHistory implements SliceHistory {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerHistory.class);
    private static final int MAX_CACHED_KEY_COUNT = 2_000_000;

    /** The most batches that an answer without a search undoes. */
    private static final int MAX_QUICK_BATCH_COUNT = 512;

    private static final int MAX_UNCACHED_BATCH_COUNT = 32;

    /** This many questions about one old position are a backlog, for which a catch-up is cheaper than the source's tests. */
    private static final int BACKLOG_QUESTION_COUNT = 100;

    private final Supplier<@Nullable Ledger> ledgers;
    private final Supplier<Optional<Long>> confirmationNanos;
    private final Cache<Start, Difference> differences = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_KEY_COUNT)
            .weigher((Start _, Difference difference) -> 100 + difference.lostKeys.size())
            .expireAfterWrite(Duration.ofSeconds(30))
            .build();
    private final Cache<Start, AtomicInteger> questionCounts = Caffeine.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(Duration.ofSeconds(5))
            .build();

    /** The questions about old positions whose rows qualified. A backlog repeats them, and each would undo hundreds of batches. */
    private final Cache<Question, Long> provenDefinitionIds = Caffeine.newBuilder()
            .maximumSize(50_000)
            .expireAfterWrite(Duration.ofSeconds(30))
            .build();

    private final Cache<Long, BitSet> alwaysSelectedTables =
            Caffeine.newBuilder().maximumSize(2).build();

    @SuppressWarnings("ArrayRecordComponent")
    private record RowKey(int table, byte[] key) {}

    private record Start(String officeId, Position position, long definitionId, int table) {}

    /** How an office's rows of one table differ between a {@link Start} and {@code end}. {@code lostKeys} has hashes. */
    private record Difference(Position end, RoaringBitmap gainedRows, LongSet lostKeys) implements DifferenceSink {
        static Difference createEmpty(Position end) {
            return new Difference(end, new RoaringBitmap(), new LongOpenHashSet());
        }

        @Override
        public void insertRow(int table, int row, long address) {
            gainedRows.add(row);
        }

        @Override
        public void updateRow(int table, int row, long oldAddress, long newAddress) {}

        @Override
        public void deleteKey(int table, byte[] key) {
            lostKeys.add(Hashing.hashBytes(key));
        }
    }

    /**
     * Creates the history of a relay.
     *
     * @param ledgers gives the present ledger, or null while the relay has no store
     * @param confirmationNanos gives the {@link System#nanoTime} up to which that ledger has all of the source's commits
     */
    public LedgerHistory(Supplier<@Nullable Ledger> ledgers, Supplier<Optional<Long>> confirmationNanos) {
        this.confirmationNanos = confirmationNanos;
        this.ledgers = ledgers;
    }

    @Override
    public Position getHead() {
        Ledger ledger = ledgers.get();
        return ledger == null ? Position.NONE : ledger.getHead();
    }

    @Override
    public long getConfirmedNanos() {
        return confirmationNanos
                .get()
                .orElseGet(() -> System.nanoTime() - Duration.ofDays(1).toNanos());
    }

    @Override
    public Answer findAnswer(Question question, boolean maySearch) {
        return askLedger(
                question,
                question.position().horizon(),
                (ledger, row) -> findPastAnswer(ledger, question, row, maySearch));
    }

    @Override
    public Answer findAnswerAtHead(Question question) {
        return askLedger(
                question,
                0,
                (ledger, row) -> ledger.holdsRow(question.officeId(), row.table, row.key, question.needsSelection())
                        ? Answer.YES
                        : Answer.NO);
    }

    @Override
    public boolean isSameRow(Question question) {
        long horizon = question.position().horizon();
        return askLedger(
                        question,
                        horizon,
                        (ledger, row) ->
                                ledger.isRowNewer(row.table, row.key, horizon).orElse(true) ? Answer.NO : Answer.YES)
                == Answer.YES;
    }

    private Answer askLedger(Question question, long minHorizon, BiFunction<Ledger, RowKey, Answer> reader) {
        Ledger ledger = ledgers.get();
        if (ledger == null || ledger.getHead().horizon() < minHorizon) {
            return Answer.LATER;
        }
        try {
            List<Table> tables = ledger.getSchema().tables();
            int table = IntStream.range(0, tables.size())
                    .filter(index -> tables.get(index).id() == question.tableId())
                    .findFirst()
                    .orElse(-1);
            Answer answer = Answer.NO;
            if (table >= 0) {
                byte[] key = encodeKey(tables.get(table), question);
                answer = key == null ? Answer.UNKNOWN : reader.apply(ledger, new RowKey(table, key));
            }
            return ledger.hasSuccessor() ? Answer.LATER : answer;
        } catch (RuntimeException e) {
            // Table indexes and layouts have changed under the reader.
            if (ledger.hasSuccessor()) {
                return Answer.LATER;
            }
            throw e;
        }
    }

    private Answer findPastAnswer(Ledger ledger, Question question, RowKey row, boolean maySearch) {
        if (question.position().equals(Position.NONE) || !ledger.matchesPosition(question.position())) {
            return Answer.UNKNOWN;
        }
        Definition definition = ledger.getDefinition();
        boolean isSliceEnough = !question.needsSelection()
                || findAlwaysSelectedTables(definition).get(row.table);
        Start start = new Start(question.officeId(), question.position(), definition.id(), row.table);
        boolean isOld = ledger.getHead().horizon() - start.position.horizon() > MAX_UNCACHED_BATCH_COUNT;
        Answer answer = Answer.YES;
        if (!isOld || !Objects.equals(provenDefinitionIds.getIfPresent(question), definition.id())) {
            answer = findQualification(ledger, start, row.key, isSliceEnough, maySearch);
            if (isOld && answer == Answer.YES && !ledger.hasSuccessor()) {
                provenDefinitionIds.put(question, definition.id());
            }
        }
        // The key may have gone to another row.
        return answer == Answer.YES
                        && ledger.isRowNewer(row.table, row.key, start.position.horizon())
                                .orElse(false)
                ? Answer.UNKNOWN
                : answer;
    }

    private Answer findQualification(Ledger ledger, Start start, byte[] key, boolean isSliceEnough, boolean maySearch) {
        if (isSliceEnough) {
            return findMembership(ledger, start, key, maySearch);
        } else if (!maySearch) {
            return Answer.LATER;
        }
        Answer selection = findSelection(ledger, start, key);
        return selection == Answer.UNKNOWN && findMembership(ledger, start, key, true) == Answer.NO
                ? Answer.NO
                : selection;
    }

    private static Answer findSelection(Ledger ledger, Start start, byte[] key) {
        try (BatchWindow.Pin pin = ledger.pinHorizon(ledger.getHead().horizon())) {
            if (pin == null) {
                return Answer.LATER;
            }
            ledger.awaitLog();
            long tableId = ledger.getSchema().getTable(start.table).id();
            return ledger.getProofs()
                    .getSelections()
                    .findSelection(start.officeId, tableId, key, start.position.horizon(), () -> {
                        RecentRow row = ledger.findRecentRow(pin, start.officeId, start.table, key);
                        return row.isInSlice() ? ledger.getImages().readImage(row.address()) : null;
                    })
                    .map(wasSelected -> wasSelected ? Answer.YES : Answer.NO)
                    .orElse(Answer.UNKNOWN);
        }
    }

    private Answer findMembership(Ledger ledger, Start start, byte[] key, boolean maySearch) {
        Answer answer = applyDifference(ledger, start, Difference.createEmpty(start.position), key, maySearch);
        Difference cached = answer == Answer.LATER ? differences.getIfPresent(start) : null;
        if (cached != null) {
            answer = applyDifference(ledger, start, cached, key, maySearch);
        }
        if (answer != Answer.LATER) {
            return answer;
        }
        if (maySearch) {
            Difference computed = computeDifference(ledger, start);
            return computed == null ? Answer.UNKNOWN : applyDifference(ledger, start, computed, key, true);
        }
        if (questionCounts.get(start, _ -> new AtomicInteger()).incrementAndGet() == BACKLOG_QUESTION_COUNT) {
            Thread.startVirtualThread(() -> prepareBacklog(ledger, start));
        }
        return Answer.LATER;
    }

    /** Returns {@link Answer#LATER} if the end of {@code difference} is no longer recent. */
    private static Answer applyDifference(
            Ledger ledger, Start start, Difference difference, byte[] key, boolean maySearch) {
        if (difference.lostKeys.contains(Hashing.hashBytes(key))) {
            return Answer.YES;
        }
        long horizon = difference.end.horizon();
        if (!maySearch && ledger.getHead().horizon() - horizon > MAX_QUICK_BATCH_COUNT) {
            return Answer.LATER;
        }
        try (BatchWindow.Pin pin = ledger.pinHorizon(horizon)) {
            if (pin == null
                    || !pin.getPosition().equals(difference.end)
                    || ledger.findTablesToCompare(difference.end).get(start.table)) {
                return Answer.LATER;
            }
            RecentRow row = ledger.findRecentRow(pin, start.officeId, start.table, key);
            return row.isInSlice() && !difference.gainedRows.contains(row.row()) ? Answer.YES : Answer.NO;
        }
    }

    private void prepareBacklog(Ledger ledger, Start start) {
        try {
            var _ = computeDifference(ledger, start);
        } catch (RuntimeException e) {
            LOG.debug("Cannot compute the catch-up for the writes of office {}", start.officeId, e);
        }
    }

    /** Returns null if the ledger does not reach back to {@code start}. */
    private @Nullable Difference computeDifference(Ledger ledger, Start start) {
        if (ledger.findTablesToCompare(start.position).get(start.table)) {
            return null;
        }
        BitSet skippedTables = new BitSet();
        skippedTables.set(0, ledger.getSchema().tables().size());
        skippedTables.clear(start.table);
        try (SliceView view = ledger.openView(start.officeId)) {
            Difference difference = Difference.createEmpty(view.getPosition());
            if (!ledger.writeCatchUp(view, start.position.horizon(), skippedTables, List.of(), difference)) {
                return null;
            }
            if (!ledger.hasSuccessor()) {
                differences.put(start, difference);
            }
            return difference;
        }
    }

    private BitSet findAlwaysSelectedTables(Definition definition) {
        return alwaysSelectedTables.get(definition.id(), _ -> {
            SelectionAnalysis analysis = new SelectionAnalysis(definition);
            BitSet tables = new BitSet();
            IntStream.range(0, definition.schema().tables().size())
                    .filter(analysis::isAlwaysSelected)
                    .forEach(tables::set);
            return tables;
        });
    }

    /** Returns null unless the question has the table's key in the one spelling that the source also reads as that key. */
    private static byte @Nullable [] encodeKey(Table table, Question question) {
        List<String> values = table.getColumns(table.keyColumns()).stream()
                .map(column -> question.key().get(column.id()))
                .toList();
        if (values.size() != question.key().size() || values.contains(null)) {
            return null;
        }
        try {
            byte[] key = PostgresText.parseKey(table, values);
            return PostgresText.formatKey(table, key).equals(values) ? key : null;
        } catch (ConfigurationException _) {
            return null;
        }
    }
}
