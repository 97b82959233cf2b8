package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the last delivered version of rows between deliveries: the pending change, or else the stored row. Not thread-safe. */
public final class DeliveredRowReader {
    private final Dialect dialect;

    /** Tables of {@link #boundSchema}, bound to the catalog at {@link #catalogVersion}. */
    private final Map<Integer, BoundTable> boundTables = new HashMap<>();

    private @Nullable Schema boundSchema;
    private long catalogVersion;

    public DeliveredRowReader(Dialect dialect) {
        this.dialect = dialect;
    }

    /** Passes on each image that it finds, with the index of its key. The caller ends the transactions of both databases. */
    public void readRows(
            Schema schema, PendingChanges pending, int tableIndex, List<byte[]> keys, ObjIntConsumer<byte[]> consumer)
            throws SQLException {
        List<Integer> storedIndexes = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            byte[] image = findPendingImage(pending, tableIndex, keys.get(index));
            if (image == null) {
                storedIndexes.add(index);
            } else {
                consumer.accept(image, index);
            }
        }
        BoundTable table = bindTable(schema, tableIndex);
        dialect.getRowStatements()
                .findMatches(
                        table.getRowLookup(),
                        table.createKeyBatch(storedIndexes, keys::get),
                        (index, result) ->
                                consumer.accept(table.getRowDecoder().mapRow(result), storedIndexes.get(index)));
    }

    /** Returns the image of the pending insert or update of the row with {@code key}, or null if it has none. */
    public static byte @Nullable [] findPendingImage(PendingChanges pending, int tableIndex, byte[] key)
            throws SQLException {
        Change change = pending.findChange(tableIndex, key);
        return change == null || change.isDelete() ? null : change.getImage();
    }

    private BoundTable bindTable(Schema schema, int tableIndex) throws SQLException {
        long currentVersion = dialect.readCatalogVersion();
        if (currentVersion != catalogVersion || !schema.equals(boundSchema)) {
            boundTables.clear();
            boundSchema = schema;
            catalogVersion = currentVersion;
        }
        BoundTable table = boundTables.get(tableIndex);
        if (table == null) {
            table = new BoundTable(
                    schema,
                    tableIndex,
                    dialect.readCatalog().getTable(dialect.getTableName(schema.getTable(tableIndex))),
                    dialect.getRowStatements().getCodec());
            boundTables.put(tableIndex, table);
        }
        return table;
    }
}
