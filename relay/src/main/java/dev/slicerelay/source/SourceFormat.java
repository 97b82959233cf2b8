package dev.slicerelay.source;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * The formats of the schema {@code slicerelay} on which this release runs. The source's format is the level of the whole fleet: no node
 * uses a feature, or stores data, that a relay of the format's first release could not handle. {@code init} raises it, and a restore
 * of an older backup lowers it, both while relays run.
 */
public enum SourceFormat {
    /** Shared with relays of release 0.3.0. */
    V6(6),
    V7(7);

    public static final SourceFormat CURRENT = V7;

    private final int version;

    SourceFormat(int version) {
        this.version = version;
    }

    public int getVersion() {
        return version;
    }

    public boolean isAtLeast(SourceFormat other) {
        return version >= other.version;
    }

    /**
     * Returns the format in the snapshot of {@code connection}. A source with no installation, or an older one, yields {@link #CURRENT},
     * because only {@code init} works on it.
     */
    public static SourceFormat readFormat(Connection connection) throws SQLException {
        boolean isInstalled = Sql.queryOneRow(
                connection, Sql.getResource(SourceFormat.class, "has-installation.sql"), row -> row.getBoolean(1));
        return isInstalled && readStoredVersion(connection) == V6.version ? V6 : CURRENT;
    }

    /** Returns {@code installation.format_version}, or 0 if that table is empty. */
    public static int readStoredVersion(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                        connection,
                        Sql.getResource(SourceFormat.class, "read-format-version.sql"),
                        row -> row.getInt(1))
                .orElse(0);
    }
}
