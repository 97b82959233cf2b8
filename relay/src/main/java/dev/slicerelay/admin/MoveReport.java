package dev.slicerelay.admin;

import dev.slicerelay.closure.OfficeChangeCounts;
import dev.slicerelay.model.Position;
import java.util.List;

/**
 * What a relay stores about a horizon that has changed many rows of {@code offices}.
 *
 * @param relayMillis the time from the horizon's creation until the relay could deliver it
 */
record MoveReport(Position position, long relayMillis, List<Move.TableRows> tables, List<OfficeChangeCounts> offices) {
    /** Returns the sum of the changed rows of {@link #offices}. */
    long countRows() {
        return offices.stream()
                .mapToLong(office -> office.gainedRows() + office.lostRows() + office.updatedRows())
                .sum();
    }
}
