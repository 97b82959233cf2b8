package dev.slicerelay.rules.compile;

import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A new source database with a connection that has the product's session settings. */
public final class RulesFixture implements AutoCloseable {
    private final Database database = PostgresServer.getShared().createDatabase();
    private final Source source = Source.open(database.jdbcUrl());
    private final Connection connection;

    public RulesFixture() throws SQLException {
        connection = source.openConnection();
    }

    /** Replaces the schema {@code public} with the table {@code branch} and the objects of {@code script}. */
    public void resetSchema(String script) throws SQLException {
        executeScript(
                "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE branch (id int PRIMARY KEY);" + script);
    }

    public void executeScript(String script) throws SQLException {
        Sql.executeScript(connection, "SELECT set_config('search_path', 'public', true);" + script);
    }

    public Connection getConnection() {
        return connection;
    }

    public Source getSource() {
        return source;
    }

    public Database getDatabase() {
        return database;
    }

    /** Returns a file with the offices table {@code branch}, in which {@code rules} starts on line 3. */
    public static RulesFile parseRules(String rules) {
        return RulesFile.parse("offices: branch\nrules:\n" + rules);
    }

    public Compilation compileRules(String rules) throws SQLException {
        return RulesCompiler.rebind(connection, parseRules(rules), null);
    }

    public List<String> queryTexts(String query) throws SQLException {
        return Sql.queryRows(connection, query, row -> row.getString(1));
    }

    /** Returns the images of a table that has no excluded column, in the order of its first column. */
    public List<Row> readRows(Schema schema, int tableIndex) throws SQLException {
        Table table = schema.getTable(tableIndex);
        CopyText converter = CopyText.forRows(schema, tableIndex);
        CopyOut copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT * FROM " + SliceQuery.quoteTable(table) + " ORDER BY 1) TO STDOUT");
        List<Row> rows = new ArrayList<>();
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            rows.add(new RowReader(table.columns()).wrap(converter.parseLine(line)));
        }
        return rows;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
        source.close();
    }
}
