package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.SchemaCodec;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The schema of a session's deliveries, compared with the one that its office has committed.
 *
 * @param firstHorizon the head when the office was sent {@code schema}. An earlier horizon may have another one, so no delivery
 *     ends there.
 * @param committedSchema the schema with {@code committedHash}, if this session has had it
 * @param stubTableIds see {@link OfficeReport#stubTableIds}
 */
record SessionSchema(
        Schema schema,
        long hash,
        long firstHorizon,
        long committedHash,
        @Nullable Schema committedSchema,
        List<Long> stubTableIds) {
    static SessionSchema fromLedger(Ledger ledger, long committedHash, List<Long> stubTableIds) {
        return fromLedger(ledger, committedHash, null, stubTableIds);
    }

    private static SessionSchema fromLedger(
            Ledger ledger, long committedHash, @Nullable Schema committedSchema, List<Long> stubTableIds) {
        Schema schema = ledger.getSchema();
        return new SessionSchema(
                schema,
                SchemaCodec.hashSchema(schema),
                ledger.getHead().horizon(),
                committedHash,
                committedSchema,
                stubTableIds);
    }

    SessionSchema withLedger(Ledger successor) {
        return fromLedger(successor, committedHash, needsMigration() ? committedSchema : schema, stubTableIds);
    }

    SessionSchema withCommit(OfficeReport report) {
        return new SessionSchema(schema, hash, firstHorizon, hash, schema, report.stubTableIds());
    }

    /** Returns whether the office still has another schema, so that even an empty delivery is due. */
    boolean needsMigration() {
        return hash != committedHash;
    }

    /** Returns whether the pending migration may add {@code key}, a foreign key of {@code schema}. */
    boolean mayAddForeignKey(ForeignKey key) {
        Schema committed = committedSchema;
        return needsMigration()
                && (committed == null
                        || committed.foreignKeys().stream()
                                .noneMatch(earlier -> earlier.enforced()
                                        && describeEnds(committed, earlier).equals(describeEnds(schema, key))));
    }

    private static List<Object> describeEnds(Schema schema, ForeignKey key) {
        Table child = schema.getTable(key.childTable());
        Table parent = schema.getTable(key.parentTable());
        return List.of(
                child.id(),
                Column.getLayout(child.getColumns(key.childColumns())),
                parent.id(),
                Column.getLayout(parent.getColumns(key.parentColumns())));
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
