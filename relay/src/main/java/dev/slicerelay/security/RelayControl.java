package dev.slicerelay.security;

import dev.slicerelay.control.ControlLog;
import dev.slicerelay.control.ControlReplica;
import dev.slicerelay.control.KnownPolicy;
import dev.slicerelay.control.SourceControlPlane;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay's copy of the source's control log, and its indexes. */
public record RelayControl(ControlReplica replica, Authenticator authenticator, KnownPolicy knownPolicy)
        implements AutoCloseable {
    /** The subdirectory of the relay's directory that has the saved log. */
    public static final String DIRECTORY = "control";

    private static final Logger LOG = LoggerFactory.getLogger(RelayControl.class);

    /** Merges the source's log with what {@code dataDirectory} has, from any release, and starts to follow its changes. */
    public static RelayControl start(Source source, Path dataDirectory) throws SQLException {
        EarlierFiles earlierFiles;
        boolean isFormat6;
        try (Connection connection = source.getConnection()) {
            isFormat6 = ControlLog.open(connection).isFormat6();
            earlierFiles = new EarlierFiles(
                    dataDirectory,
                    Sql.queryOneRow(
                            connection, "SELECT pause_scope FROM slicerelay.installation", row -> row.getString(1)));
        }
        ControlReplica replica = new ControlReplica(
                new SourceControlPlane(source), dataDirectory.resolve(DIRECTORY), earlierFiles::readEntries);
        RelayControl control = new RelayControl(replica, Authenticator.follow(replica), KnownPolicy.follow(replica));
        boolean isSaved = replica.start();
        long installationId = control.authenticator.getSettings().installationId();
        if (isSaved && !isFormat6) {
            try {
                earlierFiles.deleteFiles(installationId);
            } catch (IOException e) {
                LOG.warn("Cannot delete the files of an earlier release in {}: {}", dataDirectory, e.toString());
            }
        }
        return control;
    }

    @Override
    public void close() {
        replica.close();
    }
}
