package dev.slicerelay.office.apply;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What the relay has said about the keys of one delivery. Many origins go to a temporary file. Not thread-safe. */
public final class DeliveredKeys implements AutoCloseable {
    private static final int MAX_HEAP_BYTES = 1 << 20;

    private final SpillBuffer storage = new SpillBuffer(Path.of(System.getProperty("java.io.tmpdir")), MAX_HEAP_BYTES);
    private final NavigableMap<Integer, TableOrigins> tables = new TreeMap<>();
    private final Map<Integer, KeyDeclaration> declarations = new HashMap<>();

    /** The {@link Message.KeyOrigins} of one table. */
    public final class TableOrigins {
        private final long previousFormatHash;
        private final boolean isCopy;
        private final List<SpillBuffer.Handle> messages = new ArrayList<>();

        private TableOrigins(Message.KeyOrigins first) {
            previousFormatHash = first.previousFormatHash();
            isCopy = first.isCopy();
        }

        /** See {@link Message.KeyOrigins#isCopy}. */
        public boolean isCopy() {
            return isCopy;
        }

        public void scanOrigins(SqlSession.SqlConsumer<KeyOrigin> consumer) throws SQLException {
            for (SpillBuffer.Handle message : messages) {
                for (ByteReader input = new ByteReader(storage.readBytes(message)); input.hasRemaining(); ) {
                    consumer.accept(new KeyOrigin(
                            input.readBytes(), input.readEnum(KeyOrigin.Kind.values()), input.readBytes()));
                }
            }
        }
    }

    public void addOrigins(Message.KeyOrigins message) {
        ByteWriter output = new ByteWriter();
        for (KeyOrigin origin : message.origins()) {
            output.writeBytes(origin.key());
            output.writeByte(origin.kind().ordinal());
            output.writeBytes(origin.previousKey());
        }
        tables.computeIfAbsent(message.table(), _ -> new TableOrigins(message))
                .messages
                .add(storage.writeBytes(output.toByteArray()));
    }

    public void addDeclaration(int table, KeyDeclaration declaration) {
        declarations.put(table, declaration);
    }

    /** Returns the indexes of the tables that have origins, in ascending order. */
    public Set<Integer> listTables() {
        return tables.keySet();
    }

    /** Returns nothing unless the previous keys are those of {@code previous}. A relay that was rebuilt may know only a later key. */
    public Optional<TableOrigins> findOrigins(int table, Table previous) {
        return Optional.ofNullable(tables.get(table))
                .filter(origins -> origins.previousFormatHash
                        == KeyFormat.forTable(previous).computeHash());
    }

    public Optional<KeyDeclaration> findDeclaration(int table) {
        return Optional.ofNullable(declarations.get(table));
    }

    @Override
    public void close() {
        storage.close();
    }
}
