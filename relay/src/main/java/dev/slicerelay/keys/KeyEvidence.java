package dev.slicerelay.keys;

import java.util.List;

/** What the change records of one batch show about keys. {@code migrations} has the tables in which all keys may have changed. */
public record KeyEvidence(KeyUpdates updates, List<MigrationEvidence> migrations) implements AutoCloseable {
    public static KeyEvidence forUpdates(KeyUpdates updates) {
        return new KeyEvidence(updates, List.of());
    }

    public boolean isEmpty() {
        return migrations.isEmpty() && updates.isEmpty();
    }

    @Override
    public void close() {
        migrations.forEach(MigrationEvidence::close);
    }
}
