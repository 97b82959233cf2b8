package dev.slicerelay.office.apply.sqlite;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqliteBackendTest {
    @Test
    void refusesDriverThatCanLosePages() {
        for (String version : List.of("3.8.11.2", "3.49.1.0", "3.51.2.0", "3.51.3.0", "3.53.0.0", "3.54.1.0")) {
            assertThatThrownBy(() -> SqliteBackend.requireSafeDriver(version))
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContaining(version);
        }
        for (String version : List.of("3.55.0.0", "3.100.0.0", "unknown")) {
            assertThatCode(() -> SqliteBackend.requireSafeDriver(version)).doesNotThrowAnyException();
        }
    }
}
