package dev.slicerelay.model;

import java.util.List;
import java.util.Optional;

/**
 * A connection parameter of libpq.
 *
 * @param variable the environment variable that supplies it, or empty
 * @param driverName its name in the JDBC driver, or else {@code name}
 */
record LibpqParameter(String name, String variable, String driverName) {
    static final List<LibpqParameter> ALL = List.of(
            new LibpqParameter("application_name", "", "ApplicationName"),
            new LibpqParameter("channel_binding", "PGCHANNELBINDING", "channelBinding"),
            new LibpqParameter("connect_timeout", "", "connectTimeout"),
            new LibpqParameter("dbname", "PGDATABASE"),
            new LibpqParameter("gssencmode", "PGGSSENCMODE", "gssEncMode"),
            new LibpqParameter("host", "PGHOST"),
            new LibpqParameter("hostaddr", "PGHOSTADDR"),
            new LibpqParameter("load_balance_hosts", ""),
            new LibpqParameter("min_protocol_version", "PGMINPROTOCOLVERSION"),
            new LibpqParameter("options", ""),
            new LibpqParameter("password", "PGPASSWORD"),
            new LibpqParameter("port", "PGPORT"),
            new LibpqParameter("require_auth", "PGREQUIREAUTH", "requireAuth"),
            new LibpqParameter("requirepeer", "PGREQUIREPEER"),
            new LibpqParameter("requiressl", ""),
            new LibpqParameter("service", "PGSERVICE"),
            new LibpqParameter("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
            new LibpqParameter("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
            new LibpqParameter("sslcert", "PGSSLCERT"),
            new LibpqParameter("sslcertmode", "PGSSLCERTMODE"),
            new LibpqParameter("sslcrl", "PGSSLCRL"),
            new LibpqParameter("sslcrldir", "PGSSLCRLDIR"),
            new LibpqParameter("sslkey", "PGSSLKEY"),
            new LibpqParameter("sslmode", "PGSSLMODE"),
            new LibpqParameter("sslnegotiation", "PGSSLNEGOTIATION", "sslNegotiation"),
            new LibpqParameter("sslpassword", ""),
            new LibpqParameter("sslrootcert", "PGSSLROOTCERT"),
            new LibpqParameter("sslsni", "PGSSLSNI"),
            new LibpqParameter("target_session_attrs", "PGTARGETSESSIONATTRS", "targetServerType"),
            new LibpqParameter("user", "PGUSER"));

    private LibpqParameter(String name, String variable) {
        this(name, variable, name);
    }

    /** Matches either name in any case, because the driver silently ignores a misspelled parameter. */
    static Optional<LibpqParameter> findParameter(String text) {
        return ALL.stream()
                .filter(parameter ->
                        text.equalsIgnoreCase(parameter.name) || text.equalsIgnoreCase(parameter.driverName))
                .findAny();
    }
}
