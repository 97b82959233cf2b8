package dev.slicerelay.benchmark.floor;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.MachineReport;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.FileTrees;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/**
 * Measures the office floor: bare JDBC loops repeat the row writes of a move in the files of the stopped offices, with
 * one durable transaction per office. The rows are read and decoded before the clock starts, and WAL checkpoints run
 * after it stops. The files hold their previous rows again afterwards.
 */
public final class OfficeFloor {
    /** Two threads per core keep the cores busy while some wait for fsync. */
    private static final int THREAD_COUNT = 2 * Parallel.CORE_COUNT;

    private static final String UNTIMED_PRAGMAS =
            FloorVariant.REINDEXING.getPragmas() + "; PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF";
    private static final String TIMED_PRAGMAS =
            "; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA wal_autocheckpoint = 0";

    /** Replaces the driver's empty transaction by one that keeps statement journals in memory, and still sorts in files. */
    private static final String BEGIN_WITH_MEMORY_JOURNAL =
            "COMMIT; PRAGMA temp_store = MEMORY; BEGIN IMMEDIATE; PRAGMA temp_store = FILE";

    /** The rows that enter or leave one office, parents first. */
    private record Difference(Path file, boolean gains, List<TableRows> tables) {
        void writeRows(Connection office, boolean inserts, FloorVariant variant) throws SQLException {
            for (TableRows table : inserts ? tables : tables.reversed()) {
                List<String> indexDefinitions =
                        variant == FloorVariant.REINDEXING ? table.dropIndexesIfLarge(office) : List.of();
                if (inserts) {
                    table.insertRows(office);
                } else {
                    table.deleteRows(office);
                }
                createIndexes(office, indexDefinitions);
            }
            office.commit();
        }
    }

    private OfficeFloor() {}

    /** {@code move} must be applied in {@code files}, which may hold only some of its offices. */
    public static List<MachineReport.Floor> measureFloors(
            Move move, Map<Integer, Path> files, List<FloorVariant> variants) throws Exception {
        List<Integer> offices = Stream.concat(move.gainers().stream(), move.losers().stream())
                .filter(files::containsKey)
                .toList();
        int gainer = offices.stream()
                .filter(move.gainers()::contains)
                .findFirst()
                .orElseThrow(() ->
                        new IllegalStateException("the floor needs a gaining office on each machine; pass --no-floor"));
        List<TableRows> closure;
        try (Connection office = openConnection(requireNonNull(files.get(gainer)), UNTIMED_PRAGMAS)) {
            closure = TableRows.readClosure(office, move.list().id());
        }
        List<Difference> differences = Parallel.map(
                offices,
                THREAD_COUNT,
                office -> undoMove(
                        requireNonNull(files.get(office)), move.gainers().contains(office), closure));
        List<MachineReport.Floor> floors = new ArrayList<>();
        for (FloorVariant variant : variants) {
            if (!floors.isEmpty()) {
                Parallel.forEach(differences, THREAD_COUNT, OfficeFloor::undoDifference);
            }
            floors.add(describeFloor(move, variant, timeDifferences(differences, variant), differences));
        }
        return floors;
    }

    /** Restores the state before the move, and returns the rows that differ. */
    private static Difference undoMove(Path file, boolean gains, List<TableRows> closure) throws SQLException {
        List<TableRows> tables = new ArrayList<>();
        try (Connection office = openConnection(file, UNTIMED_PRAGMAS)) {
            for (TableRows table : gains ? closure.reversed() : closure) {
                // Finding the unreferenced rows of a parent needs the indexes of its children, but not its own.
                List<String> indexDefinitions = table.dropIndexesIfLarge(office);
                if (gains) {
                    tables.addFirst(table.deleteUnreferencedRows(office));
                } else {
                    tables.add(table.findAbsentRows(office));
                    tables.getLast().insertRows(office);
                }
                createIndexes(office, indexDefinitions);
            }
            office.commit();
        }
        return new Difference(file, gains, tables);
    }

    private static void undoDifference(Difference difference) throws SQLException {
        try (Connection office = openConnection(difference.file(), UNTIMED_PRAGMAS)) {
            difference.writeRows(office, !difference.gains(), FloorVariant.REINDEXING);
        }
    }

    private static Interval timeDifferences(List<Difference> differences, FloorVariant variant) throws Exception {
        // Writeback of the preparation's dirty pages would delay the timed commits.
        FileTrees.syncFileSystems();
        String pragmas = variant.getPragmas() + TIMED_PRAGMAS;
        List<Connection> connections =
                Parallel.map(differences, THREAD_COUNT, difference -> openConnection(difference.file(), pragmas));
        List<Integer> indexes = IntStream.range(0, differences.size()).boxed().toList();
        try {
            long startMicros = Transaction.readClockMicros();
            Parallel.forEach(indexes, THREAD_COUNT, index -> {
                executeSql(connections.get(index), BEGIN_WITH_MEMORY_JOURNAL);
                differences
                        .get(index)
                        .writeRows(
                                connections.get(index), differences.get(index).gains(), variant);
                executeSql(connections.get(index), "PRAGMA shrink_memory");
            });
            return Interval.since(startMicros);
        } finally {
            Parallel.forEach(connections, THREAD_COUNT, Connection::close);
        }
    }

    private static MachineReport.Floor describeFloor(
            Move move, FloorVariant variant, Interval interval, List<Difference> differences) {
        return new MachineReport.Floor(
                move.list().id(),
                variant.getLabel(),
                interval,
                differences.stream()
                        .flatMap(difference -> difference.tables().stream())
                        .mapToLong(table -> table.rows().size())
                        .sum(),
                differences.stream()
                        .filter(Difference::gains)
                        .flatMap(difference -> difference.tables().stream())
                        .filter(table -> table.table().equals("product"))
                        .map(table -> table.rows().size())
                        .toList());
    }

    private static Connection openConnection(Path file, String pragmas) throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.setGetGeneratedKeys(false);
        config.setOpenMode(SQLiteOpenMode.NOMUTEX);
        Connection connection = config.createConnection("jdbc:sqlite:" + file);
        executeSql(connection, pragmas);
        connection.setAutoCommit(false);
        return connection;
    }

    private static void createIndexes(Connection office, List<String> definitions) throws SQLException {
        for (String definition : definitions) {
            executeSql(office, definition);
        }
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        }
    }
}
