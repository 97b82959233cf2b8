package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the views and triggers that read the rowid of one table.
 *
 * <p>SQLite resolves the names. Each object that could be one is copied into an empty database, in which each table has a column for each name
 * of its rowid. A rename of one table's columns edits exactly the objects that read them.
 */
final class RowidReaders {
    private static final Logger LOG = LoggerFactory.getLogger(RowidReaders.class);
    private static final List<String> ROWID_NAMES = List.of("rowid", "_rowid_", "oid");
    private static final Pattern ROWID_NAME = Pattern.compile("(?i)(?<!\\w)(rowid|_rowid_|oid)(?!\\w)");
    private static final String MARKER = SqlText.OWN_PREFIX + "rowid";

    private final SqlSession session;
    private final TableName table;

    /** A row of {@code sqlite_schema}. */
    record SchemaObject(String type, String name, String sql) {
        boolean isTrigger() {
            return type.equals("trigger");
        }

        boolean mentionsName(String otherName) {
            return FullTextContent.mentionsName(sql, otherName);
        }
    }

    RowidReaders(SqlSession session, TableName table) {
        this.session = session;
        this.table = table;
    }

    List<SchemaObject> readObjects() throws SQLException {
        return session.queryList(
                "SELECT type, name, sql FROM sqlite_schema WHERE type <> 'index' AND sql NOTNULL",
                result -> new SchemaObject(result.getString(1), result.getString(2), result.getString(3)));
    }

    /** Includes each object that names the table and a rowid, and that SQLite cannot resolve without the application. */
    List<SchemaObject> listReaders() throws SQLException {
        List<SchemaObject> objects = readObjects();
        List<SchemaObject> readers = new ArrayList<>();
        for (SchemaObject object : objects) {
            if (!object.type.equals("table")
                    && !object.name.startsWith(SqlText.OWN_PREFIX)
                    && object.mentionsName(table.name())
                    && ROWID_NAME.matcher(object.sql).find()
                    && mayReadRowid(object, objects)) {
                readers.add(object);
            }
        }
        return readers;
    }

    private boolean mayReadRowid(SchemaObject object, List<SchemaObject> objects) {
        try (SqlSession scratch = SqliteSessions.openSession(":memory:")) {
            List<String> readNames = List.of();
            for (SchemaObject relation : objects) {
                if (!relation.isTrigger() && !relation.equals(object) && object.mentionsName(relation.name)) {
                    List<String> rowidNames = createStub(scratch, relation);
                    if (SqliteSyntax.NAME_ORDER.compare(relation.name, table.name()) == 0) {
                        readNames = rowidNames;
                    }
                }
            }
            scratch.executeSql(replaceRowidNames(object.sql));
            for (String name : readNames) {
                scratch.executeSql(
                        "ALTER TABLE " + table.toSql() + " RENAME " + replaceRowidNames(name) + " TO " + MARKER + name);
            }
            // The table may not exist yet.
            return readNames.isEmpty()
                    || scratch.hasRows("SELECT 1 FROM sqlite_schema WHERE type <> 'table' AND instr(sql, ?)", MARKER);
        } catch (SQLException e) {
            LOG.debug("Cannot resolve {} {}, so it may read a rowid", object.type, object.name, e);
            return true;
        }
    }

    /** Creates a table with the columns of {@code relation}, and returns the names of its rowid, which are those that no column has. */
    private List<String> createStub(SqlSession scratch, SchemaObject relation) throws SQLException {
        List<String> columns = session.queryList(
                "SELECT name FROM pragma_table_xinfo(?) WHERE hidden <> 1",
                result -> result.getString(1),
                relation.name);
        List<String> rowidNames = ROWID_NAMES.stream()
                .filter(name -> columns.stream().noneMatch(name::equalsIgnoreCase))
                .toList();
        String name = SqlText.quoteName(relation.name);
        String list = " ("
                + SqlText.quoteNames(
                        Stream.concat(columns.stream(), rowidNames.stream()).toList()) + ")";
        scratch.executeSql(replaceRowidNames(
                relation.sql.startsWith("CREATE VIRTUAL")
                        ? "CREATE VIRTUAL TABLE " + name + " USING fts5" + list
                        : "CREATE TABLE " + name + list));
        return rowidNames;
    }

    /** SQLite refuses to rename a column that has the name of a rowid. */
    private static String replaceRowidNames(String sql) {
        return ROWID_NAME.matcher(sql).replaceAll(SqlText.OWN_PREFIX + "column_$1");
    }
}
