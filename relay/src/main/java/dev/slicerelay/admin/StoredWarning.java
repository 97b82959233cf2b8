package dev.slicerelay.admin;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Version4Adapter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A warning in a report at the source, which the relays and commands of another release read too.
 *
 * @param kind one that 0.3.0 knows, because it fails on any other
 * @param laterKind the real kind, if that differs
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record StoredWarning(String kind, String text, @Nullable String laterKind) {
    static final class Writer extends StdConverter<Warning, StoredWarning> {
        @Override
        public StoredWarning convert(Warning warning) {
            Warning.Kind kind = Version4Adapter.adaptWarning(warning).kind();
            return new StoredWarning(
                    formatKind(kind), warning.text(), kind == warning.kind() ? null : formatKind(warning.kind()));
        }

        private static String formatKind(Warning.Kind kind) {
            return kind.name().toLowerCase(Locale.ROOT);
        }
    }

    static final class Reader extends StdConverter<StoredWarning, Warning> {
        @Override
        public Warning convert(StoredWarning stored) {
            String name = requireNonNullElse(stored.laterKind(), stored.kind());
            String text = stored.text().equals(MonitorFunction.HIDDEN) ? name + " " + stored.text() : stored.text();
            return new Warning(Warning.Kind.fromName(name.toUpperCase(Locale.ROOT)), text);
        }
    }
}
