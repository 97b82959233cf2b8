package dev.slicerelay.office;

import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a relay that the office is running but cannot read its database, so that it does not appear to have stopped. */
final class FailureReporter {
    private static final Logger LOG = LoggerFactory.getLogger(FailureReporter.class);
    private static final int ANSWER_TIMEOUT_MILLIS = 5_000;

    private FailureReporter() {}

    /** Sends the report as the first message of {@code connection}, and closes it. */
    static void reportFailure(RelayConnection connection, Token token, OfficeDatabaseException failure) {
        try (FrameSocket socket = connection.socket()) {
            socket.writeMessage(Message.Hello.ofUnavailable(
                    token.officeId(),
                    token.getSecretBytes(),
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
