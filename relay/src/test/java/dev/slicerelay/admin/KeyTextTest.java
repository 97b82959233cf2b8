package dev.slicerelay.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class KeyTextTest {
    @Test
    void parsesWhatItFormats() {
        Random random = new Random(1);
        List<String> fragments = List.of("", "a", ",", "\"", " ", "\n", "é");
        for (int iteration = 0; iteration < 2_000; iteration++) {
            List<String> key = Stream.generate(() -> random.ints(random.nextInt(4), 0, fragments.size())
                            .mapToObj(fragments::get)
                            .collect(Collectors.joining()))
                    .limit(random.nextInt(1, 4))
                    .toList();
            assertThat(KeyText.parseKey(KeyText.formatKey(key))).isEqualTo(key);
        }
    }

    @Test
    void refusesAnUnterminatedQuote() {
        assertThatThrownBy(() -> KeyText.parseKey("1,\"a")).isInstanceOf(ConfigurationException.class);
    }
}
