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
                        "The uplink returns, and every office has that row",
                        "is pending. The till sees [OFFLINE-1|59.8] in sales_order_merged, and head office has [].",
                        "is applied. The till sees [OFFLINE-1|59.8] in sales_order_merged, and head office has [OFFLINE-1|59.80].",
                        "12 of 12 offices are exact");
    }
}
