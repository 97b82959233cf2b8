package dev.slicerelay.security;

import dev.slicerelay.model.Warning;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The states of credentials that need an operator. */
public final class CredentialWarnings {
    private CredentialWarnings() {}

    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        List<Warning> warnings = new ArrayList<>(Sql.queryRows(
                connection,
                CredentialTables.getSql("read-returned-offices.sql"),
                row -> describeSuspension(row.getString(1))));
        if (CredentialTables.isRestorePending(connection)) {
            warnings.add(new Warning(
                    Warning.Kind.CREDENTIALS_LOST,
                    "The source has lost tokens or certificates that a relay still has."
                            + " Run 'slicerelay accept-history' to restore them."));
        }
        return warnings;
    }

    private static Warning describeSuspension(String officeId) {
        return new Warning(
                Warning.Kind.TOKENS_SUSPENDED,
                "Office " + officeId + " has returned with other values or after a day, so its tokens are suspended."
                        + " Create a new token, or run 'slicerelay token reinstate --office " + officeId
                        + "' if it is the same office.");
    }
}
