package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import java.sql.SQLException;

/** The journal has lost records that a reader has not read, or belongs to another history. */
public final class JournalGapException extends SQLException {
    public JournalGapException(Position position) {
        super("the source's journal does not continue from horizon " + position.horizon());
    }
}
