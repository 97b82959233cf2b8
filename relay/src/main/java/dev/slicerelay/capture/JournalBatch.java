package dev.slicerelay.capture;

import java.util.BitSet;

/**
 * The change records that lead to {@code horizon}.
 *
 * @param unreadableTables the tables that must be copied, because one of their records cannot be interpreted
 */
record JournalBatch(Horizon horizon, NetChange changes, BitSet unreadableTables) {}
