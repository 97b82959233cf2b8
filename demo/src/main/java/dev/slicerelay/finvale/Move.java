package dev.slicerelay.finvale;

import dev.slicerelay.testkit.Database;
import java.util.List;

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

    public boolean involvesOffice(int office) {
        return gainers.contains(office) || losers.contains(office);
    }
}
