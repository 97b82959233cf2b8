package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.function.Supplier;

/** What one transaction does. It commits even without any effect on rows or exceptions if {@code isDelivery}. */
record TransactionWork(
        Schema schema,
        LocalState previous,
        SqlConsumer<ChangeApplier> action,
        Supplier<Position> to,
        boolean isDelivery,
        Iterable<Message.Chunk> chunks) {
    /** Creates work whose {@code action} applies no chunks. */
    TransactionWork(
            Schema schema,
            LocalState previous,
            SqlConsumer<ChangeApplier> action,
            Supplier<Position> to,
            boolean isDelivery) {
        this(schema, previous, action, to, isDelivery, List.of());
    }
}
