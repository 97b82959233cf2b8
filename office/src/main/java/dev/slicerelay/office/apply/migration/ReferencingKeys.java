package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.rows.DeliveredRows;
import dev.slicerelay.office.apply.rows.LocalData;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Renumbers the keys of the rows that leave a table whose key includes a reference to renumbered rows. No origin names those rows. */
final class ReferencingKeys {
    private final BoundTable table;
    private final Map<List<Integer>, KeyMapping> parentsByColumns;
    private final LocalData localData;

    /** The key of {@code table} has all the columns of each reference in {@code parentsByColumns}. */
    ReferencingKeys(BoundTable table, Map<List<Integer>, KeyMapping> parentsByColumns, LocalData localData) {
        this.table = table;
        this.parentsByColumns = parentsByColumns;
        this.localData = localData;
    }

    /** Returns the updates that must accompany the {@code delivered} ones. */
    List<KeyOrigin> listUpdates(List<KeyOrigin> delivered, Iterable<Message.Chunk> chunks, PendingChanges pending)
            throws SQLException {
        Set<ByteBuffer> takenKeys = new HashSet<>();
        delivered.forEach(origin -> takenKeys.add(ByteBuffer.wrap(origin.key())));
        Set<ByteBuffer> leavingKeys = new LinkedHashSet<>();
        pending.scanDeletedKeys(table.getIndex(), key -> leavingKeys.add(ByteBuffer.wrap(key)));
        DeliveredRows.scanKeys(table.getSchema(), table.getIndex(), chunks, (operation, key) -> {
            if (operation == Operation.DELETE
                    || (operation == Operation.UPDATE && takenKeys.contains(ByteBuffer.wrap(key)))) {
                leavingKeys.add(ByteBuffer.wrap(key));
            }
        });
        delivered.forEach(origin -> leavingKeys.remove(ByteBuffer.wrap(origin.previousKey())));
        List<KeyOrigin> updates = new ArrayList<>();
        for (ByteBuffer previousKey : leavingKeys) {
            byte[] key = previousKey.array();
            for (Map.Entry<List<Integer>, KeyMapping> parent : parentsByColumns.entrySet()) {
                key = mapReference(previousKey.array(), key, parent.getKey(), parent.getValue());
            }
            if (!Arrays.equals(key, previousKey.array()) && takenKeys.add(ByteBuffer.wrap(key))) {
                updates.add(KeyOrigin.forKnownRow(key, previousKey.array()));
            }
        }
        return updates;
    }

    private byte[] mapReference(byte[] storedKey, byte[] key, List<Integer> columns, KeyMapping parents)
            throws SQLException {
        Table definition = table.getTable();
        Row row = RowReader.forKeys(definition).wrap(key);
        List<Integer> positions =
                columns.stream().map(definition.keyColumns()::indexOf).toList();
        byte[] previousParent = RowWriter.encodeColumns(row, positions);
        byte[] parentKey = parents.mapKey(previousParent);
        if (parentKey == null) {
            if (parents.isDeliveredKey(previousParent)
                    && localData.hasLocalChild(table, table.createKeyBatch(List.of(storedKey), element -> element))) {
                throw new OfficeDatabaseException(
                        "local rows retain " + Labels.formatLabel(definition, storedKey)
                                + ", whose parent has left, and another parent now has the number in its key; change or delete those rows");
            }
            return key;
        }
        Row parent = new RowReader(definition.getColumns(columns)).wrap(parentKey);
        RowWriter output = new RowWriter(row.getColumnCount());
        for (int position = 0; position < row.getColumnCount(); position++) {
            int index = positions.indexOf(position);
            output.addValue(index < 0 ? row : parent, index < 0 ? position : index);
        }
        return output.finishRow();
    }
}
