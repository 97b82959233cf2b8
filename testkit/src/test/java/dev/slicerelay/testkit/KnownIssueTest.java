package dev.slicerelay.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownIssueTest {
    private static void expectTwo(int actual) {
        KnownIssue.expectFailure(
                "title", "expected: 1 but was: 2", () -> assertThat(actual).isEqualTo(1));
    }

    @Test
    void acceptsOnlyTheNamedFailure() {
        assertThatCode(() -> expectTwo(2)).doesNotThrowAnyException();
        assertThatThrownBy(() -> expectTwo(3)).hasMessageContaining("but failed with");
        assertThatThrownBy(() -> expectTwo(1)).hasMessageContaining("did not occur");
    }
}
