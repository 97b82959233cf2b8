package dev.slicerelay.office.apply.sqlite.overlay;

import dev.slicerelay.io.Statements;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.schema.FullTextContent;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import dev.slicerelay.protocol.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that a table's triggers can access, from the program that SQLite compiles for them. That includes views, nested
 * triggers, and the checks and actions of foreign keys if the connection enforces them.
 *
 * <p>A virtual table runs statements that the program does not show. Of the driver's modules, only a full-text index with external
 * content reads an ordinary table that is not its own. It does so for a query, a REPLACE, and its commands other than 'delete'.
 */
public final class TriggerInspector {
    /** The P5 of a VUpdate with the policy REPLACE. */
    private static final int REPLACE_POLICY = 5;

    private final SqlSession session;
    private final Map<String, String> contentsByIndex;
    private final Map<Integer, String> tablesByRoot = new HashMap<>();

    /** The names are in lower case. */
    public record Accesses(Set<String> tables, Set<String> writtenTables) {}

    private record Instruction(
            String opcode, int p2, int p3, @Nullable String p4, int p5) {}

    public TriggerInspector(Dialect dialect) throws SQLException {
        session = dialect.getSession();
        contentsByIndex = new FullTextContent(dialect).readExternalContents();
        session.scanRows(
                "SELECT rootpage, tbl_name FROM sqlite_schema WHERE rootpage > 0",
                result -> tablesByRoot.put(result.getInt(1), Statements.foldAsciiCase(result.getString(2))));
    }

    /** Throws if a trigger cannot be compiled, as one that calls a function of the application. */
    public Accesses findAccesses(LocalTable table, @Nullable LocalColumn rowidColumn, Operation operation)
            throws SQLException {
        List<LocalColumn> columns =
                table.columns().stream().filter(column -> !column.generated()).toList();
        Accesses accesses = new Accesses(new HashSet<>(), new HashSet<>());
        try (TriggerCopies _ = new TriggerCopies(session, table, rowidColumn, operation)) {
            addAccesses(
                    switch (operation) {
                        case INSERT -> "INSERT INTO " + TriggerCopies.TABLE + " DEFAULT VALUES";
                        case UPDATE ->
                            "UPDATE " + TriggerCopies.TABLE + " SET "
                                    + SqlText.joinEach(
                                            columns, ", ", column -> SqlText.quoteName(column.name()) + " = 1");
                        case DELETE -> "DELETE FROM " + TriggerCopies.TABLE;
                    },
                    accesses,
                    new HashSet<>());
        }
        return accesses;
    }

    private void addAccesses(String sql, Accesses accesses, Set<String> visitedIndexes) throws SQLException {
        List<Instruction> virtualAccesses = new ArrayList<>();
        for (Instruction instruction : explainStatement(sql)) {
            switch (instruction.opcode()) {
                case "OpenRead", "ReopenIdx" -> addTable(instruction, accesses.tables());
                case "OpenWrite" -> {
                    addTable(instruction, accesses.tables());
                    addTable(instruction, accesses.writtenTables());
                }
                case "VOpen", "VUpdate" -> virtualAccesses.add(instruction);
                default -> {}
            }
        }
        for (Map.Entry<String, String> index : contentsByIndex.entrySet()) {
            if (!virtualAccesses.isEmpty()
                    && mayReadContent(index.getKey(), virtualAccesses)
                    && visitedIndexes.add(index.getKey())) {
                addAccesses("SELECT * FROM " + SqlText.quoteName(index.getValue()), accesses, visitedIndexes);
            }
        }
    }

    /** P3 is the number of the database, and P2 the root page. */
    private void addTable(Instruction instruction, Set<String> tables) {
        String table = instruction.p3() == 0 ? tablesByRoot.get(instruction.p2()) : null;
        if (table != null) {
            tables.add(table);
        }
    }

    /** A DELETE without WHERE may clear a b-tree without opening it, so that counts as a write too. */
    private List<Instruction> explainStatement(String sql) throws SQLException {
        List<Instruction> program = new ArrayList<>();
        session.scanRows(
                "EXPLAIN " + sql,
                result -> program.add(
                        result.getString("opcode").equals("Clear")
                                ? new Instruction("OpenWrite", result.getInt("p1"), result.getInt("p2"), null, 0)
                                : new Instruction(
                                        result.getString("opcode"),
                                        result.getInt("p2"),
                                        result.getInt("p3"),
                                        result.getString("p4"),
                                        result.getInt("p5"))));
        return program;
    }

    /** P4 identifies the virtual table within this connection. */
    private boolean mayReadContent(String index, List<Instruction> virtualAccesses) throws SQLException {
        Set<@Nullable String> handles = new HashSet<>();
        try {
            for (Instruction instruction : explainStatement("SELECT 1 FROM " + SqlText.quoteName(index))) {
                if (instruction.opcode().equals("VOpen")) {
                    handles.add(instruction.p4());
                }
            }
        } catch (SQLException _) {
            // The index needs a tokenizer of the application, so no program that has been compiled uses it.
            return false;
        }
        for (Instruction access : virtualAccesses) {
            if ((handles.isEmpty() || handles.contains(access.p4()))
                    && (access.opcode().equals("VOpen") || access.p5() == REPLACE_POLICY || hasOtherCommand(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether any trigger gives {@code index} a command, other than in one row that starts with the literal 'delete'. */
    private boolean hasOtherCommand(String index) throws SQLException {
        for (String definition :
                session.queryList("SELECT sql FROM sqlite_schema WHERE type = 'trigger'", row -> row.getString(1))) {
            List<String> tokens = SqliteTableDefinition.splitTokens(definition).stream()
                    .map(String::strip)
                    .toList();
            for (int position = 2; position < tokens.size(); position++) {
                if (tokens.get(position - 2).equalsIgnoreCase("INTO")
                        && isName(tokens.get(position - 1), index)
                        && isOtherCommand(tokens.subList(position, tokens.size()), index)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** {@code tokens} follow the table's name in an INSERT. The command is the value of the column with the name of the index. */
    private static boolean isOtherCommand(List<String> tokens, String index) {
        List<String> statement = tokens.subList(0, tokens.indexOf(";"));
        int columnsEnd = statement.indexOf(")");
        if (columnsEnd < 0 || statement.subList(0, columnsEnd).stream().noneMatch(token -> isName(token, index))) {
            return false;
        }
        List<String> rows = statement.subList(columnsEnd + 1, statement.size());
        boolean startsWithDelete = rows.size() > 3
                && isName(statement.get(1), index)
                && rows.getFirst().equalsIgnoreCase("VALUES")
                && rows.subList(1, 4).equals(List.of("(", "'delete'", ","));
        boolean selectsDelete = rows.size() > 2
                && isName(statement.get(1), index)
                && rows.getFirst().equalsIgnoreCase("SELECT")
                && rows.subList(1, 3).equals(List.of("'delete'", ","));
        return !(startsWithDelete || selectsDelete)
                || Collections.indexOfSubList(rows, List.of(")", ",", "(")) >= 0
                || rows.stream().anyMatch(token -> token.equalsIgnoreCase("UNION"));
    }

    private static boolean isName(String token, String name) {
        return SqliteSyntax.NAME_ORDER.compare(SqliteTableDefinition.unquoteName(token), name) == 0;
    }
}
