package dev.slicerelay.office;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Peer;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a relay that the office is running but cannot read its database, so that it does not appear to have stopped. */
final class FailureReporter {
    private static final Logger LOG = LoggerFactory.getLogger(FailureReporter.class);
    private static final int ANSWER_TIMEOUT_MILLIS = 5_000;

    private FailureReporter() {}

    /** Sends the report over the new {@code connection}, and closes it. */
    static void reportFailure(
            RelayConnection connection, OfficeCredentials credentials, OfficeDatabaseException failure) {
        try (FrameSocket socket = connection.socket()) {
            reportFailure(
                    connection,
                    credentials.getToken().officeId(),
                    credentials.startExchange(socket, true).getHelloSecret(),
                    failure);
        } catch (IOException | RejectedException | MalformedDataException e) {
            LOG.debug("Cannot report a database failure to relay {}", connection.relay(), e);
        }
    }

    /** Sends the report in place of Hello, and closes {@code connection}. */
    static void reportFailure(
            RelayConnection connection, String officeId, byte[] secret, OfficeDatabaseException failure) {
        try (FrameSocket socket = connection.socket()) {
            socket.writeMessage(Message.Hello.ofUnavailable(
                    officeId,
                    secret,
                    Message.Hello.Availability.DATABASE_UNAVAILABLE,
                    ExceptionReporter.truncateText(String.valueOf(failure.getMessage())),
                    Peer.LOCAL));
            // The relay drops the message if the connection closes before the token is checked.
            var _ = socket.readMessage(ANSWER_TIMEOUT_MILLIS);
        } catch (IOException e) {
            LOG.debug("Cannot report a database failure to relay {}", connection.relay(), e);
        }
    }
}
