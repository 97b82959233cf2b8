package dev.slicerelay.capture.install;

import java.util.StringJoiner;

/**
 * A role whose {@code pg_dump} of the whole database fails on the schema {@code slicerelay}.
 *
 * @param sqlName the role's name, quoted if SQL requires it
 * @param lacksPrivileges whether the role may not read some table or sequence of the schema
 * @param hasRowSecurity whether row-level security applies to the role
 */
public record DumpRole(String sqlName, boolean lacksPrivileges, boolean hasRowSecurity) {
    public String describeFix() {
        StringJoiner fix = new StringJoiner(
                ", and ", "A pg_dump by the role " + sqlName + " fails on the schema slicerelay until you ", "");
        if (hasRowSecurity) {
            fix.add("give the role BYPASSRLS or pg_dump the option --enable-row-security");
        }
        if (lacksPrivileges) {
            fix.add("run: GRANT USAGE ON SCHEMA slicerelay TO " + sqlName
                    + "; GRANT SELECT ON ALL TABLES IN SCHEMA slicerelay TO " + sqlName
                    + "; GRANT SELECT ON ALL SEQUENCES IN SCHEMA slicerelay TO " + sqlName);
        }
        return fix.toString();
    }
}
