package dev.slicerelay.edge;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.FeedMessage;

/** Decodes the feed of one edge for a test outside this package. */
public final class FeedInspector {
    private final Listener listener;
    private final ByteWriter parts = new ByteWriter();
    private Schema schema;

    /** Receives what the feed reveals. */
    public interface Listener {
        void onTransfer(boolean isRebuild, boolean replacesTables);

        /** {@code value} is a key unless {@code isImage}. */
        void onRow(Table table, boolean isImage, byte[] value, boolean addsOffice);

        void onOffice(String officeId);
    }

    /** {@code schema} is the edge's when it connects. */
    public FeedInspector(Schema schema, Listener listener) {
        this.schema = schema;
        this.listener = listener;
    }

    public void inspectData(FeedMessage.Data data) {
        parts.writeRaw(data.bytes(), 0, data.bytes().length);
        if (!data.last()) {
            return;
        }
        switch (FeedCodec.decodeRecord(parts.toByteArray(), () -> schema)) {
            case FeedRecord.Begin begin -> {
                schema = requireNonNullElse(begin.schema(), schema);
                listener.onTransfer(
                        begin.from().equals(Position.NONE),
                        !begin.replacedTables().isEmpty());
            }
            case FeedRecord.Rows rows -> {
                for (int row = 0; row < rows.values().size(); row++) {
                    listener.onRow(
                            schema.getTable(rows.table()),
                            rows.kind() != FeedRecord.RowKind.KEY,
                            rows.values().get(row),
                            rows.edits().addsSlots(rows.editNumbers()[row]));
                }
            }
            case FeedRecord.Commit commit
            when commit.offices() != null ->
                commit.offices().getAllSlots().keySet().forEach(listener::onOffice);
            default -> {}
        }
        parts.clear();
    }
}
