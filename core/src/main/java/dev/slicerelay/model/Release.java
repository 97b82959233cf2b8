package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;

/** Identifies the running program. */
public final class Release {
    /** The project's version, such as {@code 0.4.0}. */
    public static final String VERSION = readVersion();

    /** The operating system and the processor architecture, such as {@code linux-amd64}. */
    public static final String PLATFORM = (System.getProperty("os.name") + "-" + System.getProperty("os.arch"))
            .toLowerCase(Locale.ROOT)
            .replace(" ", "");

    private Release() {}

    private static String readVersion() {
        try (InputStream input = requireNonNull(Release.class.getResourceAsStream("version.txt"), "version.txt")) {
            return new String(input.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
