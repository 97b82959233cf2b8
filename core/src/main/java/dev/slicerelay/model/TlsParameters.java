package dev.slicerelay.model;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.io.PostgresTlsFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/** Rewrites connection parameters where the driver would protect a connection less than libpq does with the same ones. */
final class TlsParameters {
    private static final List<String> PROTOCOLS = List.of("TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3");

    private final Map<String, String> parameters;
    private final Path defaultDirectory;

    private TlsParameters(Map<String, String> parameters, Map<String, String> environment) {
        this.parameters = parameters;
        String home = environment.getOrDefault("HOME", "");
        defaultDirectory = System.getProperty("os.name").startsWith("Windows")
                ? Path.of(environment.getOrDefault("APPDATA", ""), "postgresql")
                : Path.of(home.isEmpty() ? System.getProperty("user.home") : home, ".postgresql");
    }

    /** Changes {@code parameters} in place, or throws {@link ConfigurationException} if no driver setting is equivalent. */
    static void translateParameters(Map<String, String> parameters, Map<String, String> environment) {
        TlsParameters tls = new TlsParameters(parameters, environment);
        if ("system".equals(parameters.get("sslrootcert"))) {
            tls.trustSystemRoots();
        } else if (!tls.getMode().equals("disable")) {
            tls.trustRootFile();
            tls.selectFileReader();
        }
        tls.restrictProtocols();
        if ("direct".equals(parameters.get("sslNegotiation")) && !tls.getMode().matches("require|verify-.*")) {
            throw new ConfigurationException("sslnegotiation=direct needs sslmode=require, verify-ca or verify-full");
        }
    }

    private String getMode() {
        return parameters.getOrDefault("sslmode", "prefer").toLowerCase(Locale.ROOT);
    }

    private void trustSystemRoots() {
        parameters.remove("sslrootcert");
        parameters.putIfAbsent("sslmode", "verify-full");
        if (!getMode().equals("verify-full")) {
            throw new ConfigurationException("sslrootcert=system needs sslmode=verify-full");
        }
        refuseRevocationLists();
        selectFactory(DefaultJavaSSLFactory.class, "sslrootcert=system");
    }

    private void trustRootFile() {
        Path rootFile = resolveFile("sslrootcert", "root.crt");
        boolean driverVerifies = getMode().startsWith("verify-");
        if (driverVerifies || Files.exists(rootFile)) {
            parameters.put("sslrootcert", rootFile.toString());
            refuseRevocationLists();
            if (!driverVerifies) {
                parameters.put(PostgresTlsFactory.VERIFY_PROPERTY, "true");
                selectFactory(PostgresTlsFactory.class, "the root certificate " + rootFile);
            }
        }
    }

    /** Leaves an encrypted DER key, a PKCS #12 file and the driver's default key to the driver, as it does a factory of the user's. */
    private void selectFileReader() {
        Path keyFile = resolveFile("sslkey", "postgresql.key");
        Path certificateFile = resolveFile("sslcert", "postgresql.crt");
        String factory = PostgresTlsFactory.class.getName();
        if (!parameters.getOrDefault("sslfactory", factory).equals(factory)) {
            return;
        }
        if (PostgresTlsFactory.canReadIdentity(keyFile, certificateFile)) {
            parameters.put(PostgresTlsFactory.KEY_PROPERTY, keyFile.toString());
            parameters.put(PostgresTlsFactory.CERTIFICATE_PROPERTY, certificateFile.toString());
        } else if (Files.exists(keyFile)
                || Files.exists(defaultDirectory.resolve("postgresql.pk8"))
                || parameters.containsKey("sslkey")
                || !parameters.containsKey("sslrootcert")) {
            return;
        }
        parameters.put(PostgresTlsFactory.READ_FILES_PROPERTY, "true");
        parameters.put("sslfactory", factory);
    }

    private void refuseRevocationLists() {
        Path listFile = resolveFile("sslcrl", "root.crl");
        if (Files.exists(listFile) || !parameters.getOrDefault("sslcrldir", "").isEmpty()) {
            throw new ConfigurationException("certificate revocation lists cannot be checked; to connect without them,"
                    + " remove sslcrl, sslcrldir, PGSSLCRL, PGSSLCRLDIR and " + defaultDirectory.resolve("root.crl"));
        }
    }

    private void restrictProtocols() {
        int minIndex = Math.max(takeProtocolIndex("ssl_min_protocol_version", "TLSv1"), PROTOCOLS.indexOf("TLSv1.2"));
        int maxIndex = takeProtocolIndex("ssl_max_protocol_version", PROTOCOLS.getLast());
        if (minIndex > maxIndex) {
            throw new ConfigurationException("ssl_max_protocol_version must be at least " + PROTOCOLS.get(minIndex));
        }
        if (minIndex == maxIndex) {
            parameters.put(PostgresTlsFactory.PROTOCOL_PROPERTY, PROTOCOLS.get(minIndex));
            selectFactory(PostgresTlsFactory.class, "a limit on the TLS version");
        }
    }

    private int takeProtocolIndex(String name, String defaultProtocol) {
        String value = requireNonNullElse(parameters.remove(name), "");
        return PROTOCOLS.stream()
                .filter((value.isEmpty() ? defaultProtocol : value)::equalsIgnoreCase)
                .map(PROTOCOLS::indexOf)
                .findAny()
                .orElseThrow(() -> new ConfigurationException(name + " must be one of " + PROTOCOLS));
    }

    private Path resolveFile(String name, String defaultFileName) {
        String value = parameters.getOrDefault(name, "");
        return value.isEmpty() ? defaultDirectory.resolve(defaultFileName) : Path.of(value);
    }

    private void selectFactory(Class<?> factory, String cause) {
        String previous = parameters.put("sslfactory", factory.getName());
        if (previous != null && !previous.equals(factory.getName())) {
            throw new ConfigurationException(cause + " cannot be combined with sslfactory or sslrootcert=system");
        }
    }
}
