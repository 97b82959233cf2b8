package dev.slicerelay.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.closure.OfficeChangeCounts;
import dev.slicerelay.delivery.LargeDelivery;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ApplyReport;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class MoveStorageTest {
    private static final DeliveryReport REPORT =
            new DeliveryReport(LargeDelivery.Kind.LATER, 1000, 1, 0, 0, 1, 0, new ApplyReport(1, 0, ""));

    private final Database database = PostgresServer.getShared().createDatabase();

    @AutoClose
    private final Source source = Source.open(database.jdbcUrl());

    @Test
    void storageIsBoundedByMovesOfficesAndDeliveries() throws SQLException {
        database.execute("CREATE TABLE branch (id int PRIMARY KEY)");
        new Installer(source)
                .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
        try (Connection connection = source.openConnection()) {
            SourceStateStore store = new SourceStateStore(connection, "relay", _ -> {});
            for (long horizon = 1; horizon <= 120; horizon++) {
                store.storeDeliveries(List.of(new StateStore.DeliveryRow("1", horizon - 1, horizon, REPORT)));
            }
            assertThat(readRange("to_horizon", "large_delivery")).isEqualTo("20 120");

            for (long horizon = 1; horizon <= 130; horizon++) {
                store.storeMoves(List.of(createMove(horizon, 1), createMove(horizon, 1)));
            }
            assertThat(readRange("horizon", "move")).isEqualTo("31 130");
            assertThat(readRange("to_horizon", "large_delivery")).isEqualTo("31 120");

            store.storeMoves(List.of(createMove(131, 60_000), createMove(132, 60_000)));
            assertThat(readRange("horizon", "move")).isEqualTo("131 132");
            assertThat(readRange("to_horizon", "large_delivery")).isEmpty();
        }
    }

    @Test
    void officeCannotReportMoreTimeThanTheRelayHasSeen() {
        long millis = 1_000_000;
        LargeDelivery delivery = new LargeDelivery(
                "1",
                1,
                2,
                1000,
                1,
                LargeDelivery.Kind.LATER,
                0,
                10 * millis,
                0,
                30 * millis,
                100 * millis,
                new ApplyReport(Long.MAX_VALUE, -1, "x".repeat(5000)));

        DeliveryReport report = DeliveryReport.fromDelivery(delivery, new SourceClock(0, 0));

        assertThat(report.transferMillis()).isEqualTo(20);
        assertThat(report.apply()).isEqualTo(new ApplyReport(70, 0, "x".repeat(300)));
    }

    private static MoveReport createMove(long horizon, int officeCount) {
        return new MoveReport(
                new Position(1, horizon, horizon),
                0,
                List.of(),
                Collections.nCopies(officeCount, new OfficeChangeCounts("1", 1000, 0, 0)));
    }

    private String readRange(String column, String table) {
        return database.queryRows(
                        "SELECT concat_ws(' ', min(" + column + "), max(" + column + ")) FROM slicerelay." + table)
                .getFirst();
    }
}
