package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.protocol.Token;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credentials that an application gives to the wrong setting of an office. */
class MistypedSettingTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "host=localhost password=s3cret",
                "dbname=shop user=s3cret",
                "postgresql//ann:s3cret@localhost",
                "ann:s3cret@localhost"
            })
    void connectionStringIsNoFileName(String target) {
        assertThatThrownBy(() -> OfficeDatabases.open(target, "1", "source").close())
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining("s3cret");
        assertThat(Path.of(target)).doesNotExist();
    }

    @Test
    void tokenIsNoFileName() {
        String secret = "5".repeat(64);
        Path line = Path.of(new Token("1", 1, secret, "f".repeat(64)).formatLine());

        assertThatThrownBy(() -> Token.readFile(line))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining(secret)
                .hasNoCause();
    }
}
