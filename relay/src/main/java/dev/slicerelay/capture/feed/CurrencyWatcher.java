package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.compile.Compilation;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a change of lc_monetary, which gives all stored money another amount without a write. One thread owns it. */
final class CurrencyWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CurrencyWatcher.class);
    private static final int MAX_VERSION_COUNT = 100;

    private final Source source;

    /** Each pooled session reports its own version after a reload of the server's configuration. */
    private final Set<String> checkedVersions = new HashSet<>();

    CurrencyWatcher(Source source) {
        this.source = source;
    }

    /** Stores the current currency in the bindings if a setting or the rules have changed. The next call repeats a failed attempt. */
    void checkCurrency(Connection connection) {
        try {
            String version = Sql.queryOneRow(
                    connection,
                    Sql.getResource(CurrencyWatcher.class, "read-settings-version.sql"),
                    row -> row.getString(1));
            if (!checkedVersions.contains(version) && updateBindings(connection)) {
                if (checkedVersions.size() == MAX_VERSION_COUNT) {
                    checkedVersions.clear();
                }
                checkedVersions.add(version);
            }
        } catch (SQLException | ConfigurationException e) {
            // The change feed reports a source that is unreachable or not installed.
            LOG.debug("Cannot read the source's currency: {}", e.getMessage());
        }
    }

    /** Returns false if the bindings have changed meanwhile. */
    private boolean updateBindings(Connection connection) throws SQLException {
        String bindings = Installation.readRules(connection).bindings();
        Optional<String> updated;
        // The settings of a database or a role apply only to new sessions.
        try (Connection newSession = source.openConnection()) {
            updated = Compilation.updateCurrency(newSession, bindings);
        }
        return updated.isEmpty()
                || Sql.executeUpdate(
                                connection,
                                Sql.getResource(CurrencyWatcher.class, "replace-bindings.sql"),
                                updated.get(),
                                bindings)
                        > 0;
    }
}
