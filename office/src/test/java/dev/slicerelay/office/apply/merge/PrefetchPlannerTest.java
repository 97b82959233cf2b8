package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.sqlite.SqliteBackend;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.sqlitefile.PathPrefetcher;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The prefetch ignores its failures, so no test of a delivery would notice a wrong plan. */
class PrefetchPlannerTest {
    private static final int PRICE = 2;
    private static final int LABEL = 3;

    @ParameterizedTest
    @CsvSource({
        PRICE + ", UPDATE, price",
        PRICE + ", INSERT, price; price.product_id; product",
        PRICE + ", DELETE, price; then price.product_id",
        LABEL + ", INSERT, label; label.code; product.code"
    })
    void searchesTheTreesThatSqliteReads(int table, Operation operation, String expected, @TempDir Path directory)
            throws Exception {
        Path file = directory.resolve("office.db");
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, file.toString())) {
            office.deliverChanges("+kind|1|Food|null");
        }
        try (Backend backend = new SqliteBackend(file, true);
                Dialect dialect = backend.openWriter()) {
            LayoutCatalog catalog = new LayoutCatalog(dialect.getSession(), dialect.readCatalog());
            List<String> trees = new ArrayList<>();
            for (PrefetchPlanner.Lookup lookup :
                    new PrefetchPlanner(dialect, TestSchemas.SHOP, catalog).planLookups(table, operation)) {
                trees.add(describeTree(dialect, lookup.rootPageNumber()));
                for (PathPrefetcher.Index index : lookup.continuation().indexes()) {
                    trees.add("then " + describeTree(dialect, index.rootPageNumber()));
                }
            }

            assertThat(String.join("; ", trees)).isEqualTo(expected);
        }
    }

    private static String describeTree(Dialect dialect, int rootPageNumber) throws SQLException {
        return dialect.getSession()
                .queryList(
                        "SELECT tbl_name || ifnull('.' || (SELECT i.name FROM pragma_index_info(s.name) i), '')"
                                + " FROM sqlite_schema s WHERE rootpage = ?",
                        result -> result.getString(1),
                        rootPageNumber)
                .getFirst();
    }
}
