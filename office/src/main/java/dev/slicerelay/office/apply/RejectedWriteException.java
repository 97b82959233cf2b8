package dev.slicerelay.office.apply;

import java.sql.SQLException;

/** A write that the database accepted, but that a check found to be ignored, altered or invalid. */
final class RejectedWriteException extends SQLException {
    RejectedWriteException(String message) {
        super(message);
    }
}
