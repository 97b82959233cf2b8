package dev.slicerelay.testkit;

/** Regular expressions for the log warnings that each kind of fault explains. */
public final class FaultWarnings {
    /** A relay is down, starting or rebuilding. */
    public static final String RELAY_NOT_READY = "Cannot connect to relay|rejected the session \\(UNAVAILABLE\\)"
            + "|Cannot follow relay .* cannot reach a central relay to check it";

    public static final String LOST_RELAY = "Lost the connection to relay";

    /** A PostgreSQL server is down or unreachable. These name the cause, so that no other SQL error matches. */
    public static final String LOST_DATABASE = String.join(
            "|",
            "An I/O error occurred while sending to the backend",
            "Connection to \\S+ refused",
            "[Cc]onnection attempt (failed|timed out)",
            "An error occurred while setting up the SSL connection",
            "Connection is not available, request timed out",
            "This connection has been closed",
            "Connection is closed",
            "PGStream is closed",
            "Database connection failed when",
            "terminating connection due to",
            "the database system is");

    /** A pause of a relay has outlasted a timeout of its connection to the source. */
    public static final String UNPUBLISHED_STATE = "Cannot publish the relay's state";

    public static final String FOREIGN_HISTORY = "rejected the session \\(FOREIGN_HISTORY\\)";

    /** An edge turns away a client of another region. */
    public static final String OUTSIDE_SCOPE =
            "rejected the session \\(OUTSIDE_SCOPE\\)|Cannot follow relay .* and so not the edge of office";

    /** Not a warning, but it quotes the server's error. Another writer of the same rows causes it. */
    public static final String REPEATED_WRITES =
            " INFO WriteService - .*(lock timeout|deadlock detected|write_log_pkey)";

    public static final String REVOKED_TOKEN = "stopped: the token is unknown, revoked or for another office";

    public static final String DAMAGED_RELAY_DISK =
            "The checkpoint in \\S+ is unusable|Cannot read log segment|fails its checksum";

    private FaultWarnings() {}
}
