package dev.slicerelay.writes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.slicerelay.ledger.Ledger;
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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers from a relay's store for a row that is still in the slice, and from the office's catch-up for one that has left it. */
public final class LedgerHistory implements SliceHistory {
    private static final int MAX_CACHED_KEY_COUNT = 2_000_000;

    private final Supplier<@Nullable Ledger> ledgers;

    /** The hashes of the keys that an office has lost since a position. A backlog of writes shares one position. */
    private final Cache<Losses, LongSet> lostKeys = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_KEY_COUNT)
            .weigher((Losses _, LongSet keys) -> 100 + keys.size())
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    private final Cache<Long, BitSet> alwaysSelectedTables =
            Caffeine.newBuilder().maximumSize(2).build();

    private record Losses(String officeId, Position position, long definitionId, long tableId) {}

    /** {@code ledgers} gives the present ledger, or null while the relay has no store. */
    public LedgerHistory(Supplier<@Nullable Ledger> ledgers) {
        this.ledgers = ledgers;
    }

    @Override
    public Answer findAnswer(Question question, boolean maySearch) {
        Ledger ledger = ledgers.get();
        if (ledger == null) {
            return Answer.UNKNOWN;
        }
        Definition definition = ledger.getDefinition();
        List<Table> tables = ledger.getSchema().tables();
        int table = IntStream.range(0, tables.size())
                .filter(index -> tables.get(index).id() == question.tableId())
                .findFirst()
                .orElse(-1);
        if (table < 0) {
            return maySearch ? Answer.NO : Answer.UNKNOWN;
        }
        byte[] key = encodeKey(tables.get(table), question);
        if (key == null || ledger.getHead().horizon() < question.position().horizon()) {
            return Answer.UNKNOWN;
        }
        boolean isSliceEnough = !question.needsSelection()
                || findAlwaysSelectedTables(definition).get(table);
        Answer answer = isSliceEnough || maySearch
                ? findMembership(ledger, question, definition, table, key, maySearch)
                : Answer.UNKNOWN;
        // The table's index may have changed meanwhile.
        return ledger.hasSuccessor() || (answer == Answer.YES && !isSliceEnough) ? Answer.UNKNOWN : answer;
    }

    private Answer findMembership(
            Ledger ledger, Question question, Definition definition, int table, byte[] key, boolean maySearch) {
        if (ledger.isRowCurrent(question.officeId(), table, key, Long.MAX_VALUE)) {
            return Answer.YES;
        }
        Losses losses = new Losses(question.officeId(), question.position(), definition.id(), question.tableId());
        LongSet cached = lostKeys.getIfPresent(losses);
        if (cached != null && cached.contains(Hashing.hashBytes(key))) {
            return Answer.YES;
        }
        LongSet keys = maySearch ? findLostKeys(ledger, losses, table) : null;
        if (keys == null) {
            return Answer.UNKNOWN;
        }
        lostKeys.put(losses, keys);
        return keys.contains(Hashing.hashBytes(key))
                        || ledger.isRowCurrent(question.officeId(), table, key, Long.MAX_VALUE)
                ? Answer.YES
                : Answer.NO;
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

    private static @Nullable LongSet findLostKeys(Ledger ledger, Losses losses, int table) {
        if (losses.position.equals(Position.NONE)
                || !ledger.matchesPosition(losses.position)
                || ledger.findTablesToCompare(losses.position).get(table)) {
            return null;
        }
        BitSet skippedTables = new BitSet();
        skippedTables.set(0, ledger.getSchema().tables().size());
        skippedTables.clear(table);
        LongSet keys = new LongOpenHashSet();
        DifferenceSink sink = new DifferenceSink() {
            @Override
            public void insertRow(int tableIndex, int row, long address) {}

            @Override
            public void updateRow(int tableIndex, int row, long oldAddress, long newAddress) {}

            @Override
            public void deleteKey(int tableIndex, byte[] key) {
                keys.add(Hashing.hashBytes(key));
            }
        };
        try (SliceView view = ledger.openView(losses.officeId)) {
            long horizon = losses.position.horizon();
            return horizon == view.getPosition().horizon()
                            || ledger.writeCatchUp(view, horizon, skippedTables, List.of(), sink)
                    ? keys
                    : null;
        }
    }
}
