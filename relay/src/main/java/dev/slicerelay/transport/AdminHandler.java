package dev.slicerelay.transport;

import java.util.function.Consumer;

/** Runs the authenticated commands that a relay receives, each on its own thread. */
@FunctionalInterface
public interface AdminHandler {
    /**
     * Answers one request. The message of an exception reaches the client, and so does the type of a {@link
     * dev.slicerelay.model.ConfigurationException}.
     *
     * @param parts sends one JSON part. It blocks while the client is behind, and throws once the client has disconnected.
     */
    void handleRequest(String json, Consumer<String> parts);
}
