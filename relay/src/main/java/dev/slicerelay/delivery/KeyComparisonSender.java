package dev.slicerelay.delivery;

import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.protocol.Message;

/** Sends {@link Message.ComparedKeys} on one connection, if its office is of release 0.3.0 and has a migration to make. */
final class KeyComparisonSender {
    private KeyComparisons sent = KeyComparisons.NONE;
    private boolean isAccepted;

    void setAccepted(boolean value) {
        isAccepted = value;
    }

    void sendChanges(Link link, SessionSchema schema, KeyComparisons comparisons) {
        if (isAccepted && schema.needsMigration() && !comparisons.equals(sent)) {
            sent = comparisons;
            link.send(new Message.ComparedKeys(comparisons));
        }
    }
}
