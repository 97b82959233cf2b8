package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What one transaction does. It commits even without any effect on rows or exceptions if {@code isDelivery}. */
record TransactionWork(
        Schema schema,
        LocalState previous,
        SqlConsumer<ChangeApplier> action,
        Supplier<Position> to,
        boolean isDelivery,
        Iterable<Message.Chunk> chunks,
        DeliveredKeys keys) {
    /** Creates work whose {@code action} applies no chunks. */
    TransactionWork(
            Schema schema,
            LocalState previous,
            SqlConsumer<ChangeApplier> action,
            Supplier<Position> to,
            boolean isDelivery) {
        this(schema, previous, action, to, isDelivery, List.of(), new DeliveredKeys());
    }

    /** Returns the tables, as stored, that this work delivers with another definition. */
    List<Table> listChangedTables() {
        SchemaDiff diff = SchemaDiff.between(previous.schema(), schema);
        return IntStream.range(0, previous.schema().tables().size())
                .filter(index -> diff.getNextIndex(index) != SchemaDiff.ABSENT)
                .mapToObj(previous.schema()::getTable)
                .filter(table -> !schema.tables().contains(table))
                .toList();
    }
}
