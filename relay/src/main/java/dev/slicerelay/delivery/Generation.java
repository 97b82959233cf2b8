package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;

/** One store's ledger and what is derived from it. A rebuild of the store starts a new generation and ends all sessions. */
record Generation(Ledger ledger, long schemaHash, ChunkEncoder encoder) {}
