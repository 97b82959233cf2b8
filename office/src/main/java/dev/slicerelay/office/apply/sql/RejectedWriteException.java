package dev.slicerelay.office.apply.sql;

import java.sql.SQLException;

/** A write that the database accepted, but that a check found to be ignored, altered or invalid. */
public final class RejectedWriteException extends SQLException {
    public RejectedWriteException(String message) {
        super(message);
    }

    public static RejectedWriteException forIgnoredChange() {
        return new RejectedWriteException("a local trigger or rule ignored the change");
    }

    public static RejectedWriteException forOrphan(TableName childTable) {
        return new RejectedWriteException("FOREIGN KEY constraint failed in table " + childTable);
    }
}
