package dev.slicerelay.closure;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.rules.Definition;
import java.util.List;

/** What a checkpoint keeps of its definition: all but the rules, whose predicates need the source to be compiled. */
final class SavedDefinition {
    private SavedDefinition() {}

    static void writeDefinition(Definition definition, ByteWriter output) {
        output.writeFixedLong(definition.id());
        output.writeBytes(SchemaCodec.encodeSchema(definition.schema()));
        output.writeVarint(definition.officesTable());
        output.writeBoolean(definition.officesTableReplicated());
    }

    static Definition readDefinition(ByteReader input) {
        return new Definition(
                input.readFixedLong(),
                SchemaCodec.decodeSchema(input.readBytes()),
                (int) input.readVarint(),
                input.readBoolean(),
                List.of());
    }
}
