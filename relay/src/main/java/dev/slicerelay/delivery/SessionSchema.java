package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.SchemaCodec;
import java.util.BitSet;
import java.util.List;

/**
 * The schema of a session's deliveries, compared with the one that its office has committed.
 *
 * @param firstHorizon the head when the office was sent {@code schema}. An earlier horizon may have another one, so no delivery
 *     ends there.
 * @param stubTableIds see {@link OfficeReport#stubTableIds}
 */
record SessionSchema(Schema schema, long hash, long firstHorizon, long committedHash, List<Long> stubTableIds) {
    static SessionSchema fromLedger(Ledger ledger, long committedHash, List<Long> stubTableIds) {
        Schema schema = ledger.getSchema();
        return new SessionSchema(
                schema, SchemaCodec.hashSchema(schema), ledger.getHead().horizon(), committedHash, stubTableIds);
    }

    SessionSchema withLedger(Ledger successor) {
        return fromLedger(successor, committedHash, stubTableIds);
    }

    SessionSchema withCommit(OfficeReport report) {
        return new SessionSchema(schema, hash, firstHorizon, hash, report.stubTableIds());
    }

    /** Returns whether the office still has another schema, so that even an empty delivery is due. */
    boolean needsMigration() {
        return hash != committedHash;
    }

    /** Returns the tables whose stubs the pending migration outdates, and that only a comparison corrects. */
    BitSet findOutdatedTables() {
        BitSet tables = new BitSet();
        for (int table = 0; needsMigration() && table < schema.tables().size(); table++) {
            tables.set(table, stubTableIds.contains(schema.getTable(table).id()));
        }
        return tables;
    }
}
