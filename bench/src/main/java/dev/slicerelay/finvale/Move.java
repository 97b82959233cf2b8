package dev.slicerelay.finvale;

import java.util.List;

/** One reassignment: {@code list} enters the {@code gainers} and leaves the {@code losers}. */
public record Move(PriceList list, List<Integer> gainers, List<Integer> losers) {
    public Move createInverse() {
        return new Move(list, losers, gainers);
    }

    public boolean involvesOffice(int office) {
        return gainers.contains(office) || losers.contains(office);
    }
}
