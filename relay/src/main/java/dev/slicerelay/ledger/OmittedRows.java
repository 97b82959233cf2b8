package dev.slicerelay.ledger;

import dev.slicerelay.protocol.Operation;
import org.roaringbitmap.RoaringBitmap;

/**
 * Inserts or updates of a {@code Plan} that its office did not receive.
 *
 * @param rows their ids at the plan's target
 */
public record OmittedRows(int table, Operation operation, RoaringBitmap rows) {}
