package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpProxyTest {
    @ParameterizedTest
    @CsvSource({"http://proxy,proxy:80", "HTTP://user:s@cret@a_b:3128/,a_b:3128", "http://[::1]:8080,[::1]:8080"})
    void printsOnlyItsAddress(String url, String expectedAddress) {
        assertThat(HttpProxy.parse(url)).hasToString(expectedAddress);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user:secret@proxy:1",
                "https://user:secret@proxy",
                "http://user:secret",
                "http://user:%secret@proxy",
                "http://user:secret@proxy:70000"
            })
    void refusesInvalidUrlWithoutQuotingIt(String url) {
        assertThatThrownBy(() -> HttpProxy.parse(url))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining("secret")
                .hasNoCause();
    }
}
