package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenTest {
    private static final Token TOKEN = new Token("Zürich: 100%\n+1", -5, "ab".repeat(32), "cd".repeat(32));

    @Test
    void formatsAnyOfficeIdAsOneLine() {
        assertThat(TOKEN.formatLine()).matches("[!-~]+");
        assertThat(Token.parse(TOKEN.formatLine() + "\r\n")).isEqualTo(TOKEN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFileWithByteOrderMark(Charset charset, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "\uFEFF" + TOKEN.formatLine() + "\r\n", charset);
        assertThat(Token.readFile(file)).isEqualTo(TOKEN);
    }

    @Test
    void omitsSecretFromErrorsAndToString() {
        assertThat(TOKEN.toString()).doesNotContain("abab");
        assertThatThrownBy(() -> Token.parse(TOKEN.formatLine() + "0"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining("abab");
    }

    @Test
    void replacesTargetOfSymbolicLinkWithPrivateFile(@TempDir Path directory) throws IOException {
        Path target = Files.writeString(directory.resolve("target"), "old");
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);
        TOKEN.writeFile(link);
        assertThat(Token.readFile(target)).isEqualTo(TOKEN);
        assertThat(Files.getPosixFilePermissions(target)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(directory.toFile().list()).containsOnly("target", "link");
    }
}
