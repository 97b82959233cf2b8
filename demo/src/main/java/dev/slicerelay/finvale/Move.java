package dev.slicerelay.finvale;

import dev.slicerelay.testkit.Database;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** One reassignment: {@code list} enters the {@code gainers} and leaves the {@code losers}. */
public record Move(PriceList list, List<Integer> gainers, List<Integer> losers) {
    public Move createInverse() {
        return new Move(list, losers, gainers);
    }

    public boolean isAppliedIn(Database source) {
        return source.queryLong("SELECT count(*) FROM office_price_list WHERE price_list_id = " + list.id()
                        + " AND office_id = " + gainers.getFirst())
                > 0;
    }

    /** Returns a test of whether an office gains or loses the list, which takes constant time. */
    public IntPredicate createOfficeFilter() {
        BitSet offices = new BitSet();
        gainers.forEach(offices::set);
        losers.forEach(offices::set);
        return offices::get;
    }
}
