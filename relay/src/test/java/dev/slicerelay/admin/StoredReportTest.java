package dev.slicerelay.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Warning;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reports at the source, as another release writes and reads them. */
class StoredReportTest {
    @Test
    void storesALaterWarningKindBesideOneThatThePreviousReleaseKnows() {
        SessionReport report =
                parseReport("{\"kind\":\"numeric_blob\",\"text\":\"A.\"},{\"kind\":\"future_kind\",\"text\":\"B.\"}");
        assertThat(report.warnings())
                .isEqualTo(
                        List.of(new Warning(Warning.Kind.NUMERIC_BLOB, "A."), new Warning(Warning.Kind.OTHER, "B.")));

        String json = Json.formatValue(report);

        assertThat(json)
                .contains("[{\"kind\":\"numeric_blob\",\"text\":\"A.\"},"
                        + "{\"kind\":\"office_needs_upgrade\",\"text\":\"B.\",\"laterKind\":\"other\"}]");
        assertThat(Json.parseValue(json, SessionReport.class)).isEqualTo(report);
    }

    @Test
    void hasNoVersionInTheReportOfAnOlderRelay() {
        assertThat(parseReport("").version()).isNull();
        assertThat(parseReport("").platform()).isNull();
    }

    private static SessionReport parseReport(String warnings) {
        return Json.parseValue(
                "{\"phase\":\"live\",\"error\":\"\",\"protocolVersion\":4,\"warnings\":[" + warnings + "]}",
                SessionReport.class);
    }
}
