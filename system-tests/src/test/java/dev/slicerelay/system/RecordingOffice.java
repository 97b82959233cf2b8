package dev.slicerelay.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.AppliedDelivery;
import dev.slicerelay.office.OfficeSession;
import dev.slicerelay.office.RejectedException;
import dev.slicerelay.office.RelayLink;
import dev.slicerelay.office.Spool;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The real session and database of office 1, driven one message at a time, with every received chunk decoded. */
public final class RecordingOffice implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 60_000;

    private final Token token;
    private final Database file;
    private final OfficeDatabase database;
    private final OfficeSession session;
    private final Set<String> receivedKeys = new HashSet<>();
    private final Set<String> connectionRows = new HashSet<>();
    private @Nullable FrameSocket socket;
    private @Nullable Schema schema;

    public RecordingOffice(LocalCluster cluster) {
        token = Token.parse(
                cluster.runCommand("token", "create", "--office", "1").requireSuccess());
        file = cluster.createOfficeDatabase("1", DatabaseKind.SQLITE);
        database = OfficeDatabases.open(file.getTarget(), "1", Long.toHexString(token.installationId()));
        session = new OfficeSession(
                database,
                new Spool(cluster.getDirectory(), Long.MAX_VALUE),
                new OfficeSession.Environment(() -> 0, InstantSource.system(), Runnable::run),
                new IgnoringListener());
    }

    public Database getDatabase() {
        return file;
    }

    /** Returns the rows received on the current connection, as {@code table|id|version}. */
    public Set<String> getConnectionRows() {
        return connectionRows;
    }

    /** Connects, and retries until the relay sends Welcome. */
    public void connectTo(RelayProcess relay) {
        Polling.waitUntil("Welcome from " + relay.getName(), ClusterFixture.TIMEOUT, () -> tryConnect(relay));
    }

    /** Receives up to {@code maxChunkCount} chunks, and returns true if it applied a delivery first. */
    public boolean receiveChunks(int maxChunkCount) throws IOException {
        for (int chunkCount = 0; chunkCount < maxChunkCount; ) {
            Message message = receiveMessage();
            if (message instanceof Message.Commit) {
                return true;
            }
            chunkCount += message instanceof Message.Chunk ? 1 : 0;
        }
        return false;
    }

    public Message receiveMessage() throws IOException {
        Message message = readMessage();
        handleMessage(message);
        return message;
    }

    public Message readMessage() throws IOException {
        return requireNonNull(socket).readMessage(TIMEOUT_MILLIS);
    }

    public void sendHeartbeat() throws IOException {
        requireNonNull(socket).writeMessage(new Message.Heartbeat(true));
    }

    /** Fails on the deletion of a key that this office never received. */
    public void handleMessage(Message message) throws IOException {
        switch (message) {
            case Message.NewSchema(Schema next) -> schema = next;
            case Message.Welcome welcome when welcome.schema() != null -> schema = welcome.schema();
            case Message.Chunk chunk -> recordChunk(requireNonNull(schema), chunk);
            case Message.Heartbeat _ -> sendHeartbeat();
            default -> {}
        }
        session.onMessage(message);
    }

    public void closeConnection() {
        if (socket != null) {
            socket.close();
        }
        session.onDisconnected();
    }

    @Override
    public void close() {
        closeConnection();
        session.close();
        database.close();
    }

    private boolean tryConnect(RelayProcess relay) {
        closeConnection();
        connectionRows.clear();
        try {
            socket = new TlsClient(token.fingerprint()).connect(Endpoint.parse(relay.getAddress()), TIMEOUT_MILLIS);
            session.onConnected(
                    new BlockingLink(socket), token.officeId(), token.getSecretBytes(), Message.Hello.ANY_RELAY);
            Message message;
            do {
                message = receiveMessage();
            } while (!(message instanceof Message.Welcome));
            return true;
        } catch (IOException | RejectedException _) {
            return false;
        }
    }

    private void recordChunk(Schema chunkSchema, Message.Chunk chunk) {
        RowBlock rows = ChunkCodec.decodeChunk(chunkSchema, chunk);
        for (int index = 0; index < rows.getRowCount(); index++) {
            Row row = rows.moveTo(index);
            String key = chunkSchema.getTable(chunk.table()).name() + "|" + row.getLong(0);
            if (chunk.operation() == Operation.DELETE) {
                assertThat(receivedKeys.contains(key))
                        .as("deleted key %s was received before", key)
                        .isTrue();
            } else {
                receivedKeys.add(key);
                connectionRows.add(key + "|" + row.getLong(1));
            }
        }
    }

    private record BlockingLink(FrameSocket socket) implements RelayLink {
        @Override
        public void send(Message message) {
            try {
                socket.writeMessage(message);
            } catch (IOException _) {
                close();
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void awaitWritable() {}

        @Override
        public void close() {
            socket.close();
        }
    }

    private static final class IgnoringListener implements OfficeSession.Listener {
        @Override
        public void onApplied(AppliedDelivery delivery) {}

        @Override
        public boolean storeToken(Token replacement) {
            return false;
        }
    }
}
