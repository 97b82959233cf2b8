package dev.slicerelay.system.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.Launcher;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(1)
class DemoTest {
    @Test
    void showsEachStepAndVerifiesEveryOffice() {
        String output =
                Launcher.fromSystemProperty().runCommand(List.of("demo")).requireSuccess();

        assertThat(output)
                .contains(
                        "new carriers [1002]",
                        "[1001, 1002]",
                        "carrier is not approved here",
                        "12 of 12 offices are exact");
    }
}
