package dev.slicerelay.cli;

import dev.slicerelay.admin.Durations;
import dev.slicerelay.admin.Move;
import dev.slicerelay.admin.MoveHistory;
import dev.slicerelay.admin.ReadOnlyRoles;
import dev.slicerelay.io.ByteCounts;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.ApplyReport;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "moves",
        description = {
            "Show recent large changes: who gained and lost rows, who is still waiting, and each stage's time.",
            "Works with every relay down."
        },
        footer = {
            "  slicerelay moves",
            "  slicerelay moves --horizon 5812",
            "  slicerelay moves --json | jq '.[0].waiting'"
        })
final class MovesCommand extends SourceCommand {
    private static final int MAX_LISTED_DEVICE_COUNT = 10;

    @Option(names = "--horizon", paramLabel = "NUMBER", description = "Show only this move, with all of its offices.")
    private @Nullable Long horizon;

    @Option(
            names = "--limit",
            paramLabel = "COUNT",
            defaultValue = "10",
            description =
                    "The number of moves, half of which are the largest of the last day. Default: ${DEFAULT-VALUE}.")
    private int limit;

    @Override
    Source openSource(String url) {
        return Source.openReadOnly(url);
    }

    @Override
    int runCommand(Source source) throws SQLException {
        if (limit < 1) {
            throw new ConfigurationException("invalid --limit " + limit + ": expected at least 1");
        }
        ReadOnlyRoles.routeStatements(source);
        List<Move> moves = MoveHistory.readMoves(source, null, horizon, limit);
        if (moves.isEmpty() && horizon != null) {
            printResult(moves, "No recorded move has horizon " + horizon + ".");
            return ExitCode.SOFTWARE;
        }
        printResult(
                moves,
                moves.isEmpty()
                        ? "No move is recorded. A move changes at least "
                                + Formats.formatCount(ApplyReport.MIN_ROW_COUNT, "row") + " of one office."
                        : moves.stream().map(this::formatMove).collect(Collectors.joining("\n")));
        return ExitCode.OK;
    }

    private String formatMove(Move move) {
        int listedCount =
                Math.min(move.offices().size(), horizon == null ? MAX_LISTED_DEVICE_COUNT : Integer.MAX_VALUE);
        TextTable table = new TextTable(
                "OFFICE",
                "STATE",
                "GAINED",
                "LOST",
                "UPDATED",
                "START",
                "TRANSFER",
                "APPLY",
                "TOTAL",
                "SIZE",
                "RELAY",
                "DETAIL");
        for (Move.Office office : move.offices().subList(0, listedCount)) {
            Move.Delivery delivery = office.delivery();
            table.addRow(
                    office.formatName(),
                    office.state(),
                    office.gainedRows(),
                    office.lostRows(),
                    office.updatedRows(),
                    delivery == null ? "-" : Duration.ofMillis(delivery.startMillis()),
                    delivery == null ? "-" : Duration.ofMillis(delivery.transferMillis()),
                    delivery == null ? "-" : Duration.ofMillis(delivery.applyMillis()),
                    delivery == null ? "-" : Duration.ofMillis(delivery.totalMillis()),
                    delivery == null ? "-" : ByteCounts.formatBytes(delivery.byteCount()),
                    delivery == null ? "-" : delivery.relay(),
                    office.detail());
        }
        int omittedCount = move.offices().size() - listedCount;
        return "Horizon " + move.horizon() + " at " + move.committedAt() + ": " + describeOutcome(move)
                + "\nRows: "
                + Formats.formatList(move.tables().stream()
                        .map(rows -> rows.table() + " " + Formats.formatNumber(rows.rowCount()))
                        .toList())
                + "\nOffices: " + Formats.formatNumber(move.gained().size()) + " gained, "
                + Formats.formatNumber(move.lost().size())
                + " lost. The relay had it after " + Durations.formatMillis(move.relayMillis()) + ".\n"
                + table
                + (omittedCount == 0
                        ? ""
                        : Formats.formatNumber(omittedCount) + " more: slicerelay moves --horizon " + move.horizon()
                                + "\n");
    }

    private static String describeOutcome(Move move) {
        if (!move.waiting().isEmpty()) {
            return Formats.formatNumber(move.waiting().size()) + " of "
                    + Formats.formatNumber(move.offices().size()) + " waiting";
        }
        return move.totalMillis() == null ? "complete" : "complete after " + Durations.formatMillis(move.totalMillis());
    }
}
