package dev.slicerelay.system;

import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Queries;
import java.util.List;

/** The small schema that most system tests share: see {@code shop.sql} and {@code shop.yaml}. */
public final class ShopSchema {
    private ShopSchema() {}

    /** Loads the schema, runs {@code init} and records the slices of offices 1 to 3. */
    public static void install(ClusterFixture fixture) {
        fixture.commitSql(Queries.loadResource(ShopSchema.class, "shop.sql"));
        fixture.installRules(Queries.loadResource(ShopSchema.class, "shop.yaml"));
        fixture.recordCommits("1", "2", "3");
        fixture.getCluster().createAllTokens();
    }

    /** Returns SQL that inserts {@code count} customers, from id 1000 on, whose names do not compress below 16 bytes. */
    public static String formatCustomerInsert(int branchId, int count) {
        return "INSERT INTO customer SELECT 999 + n, " + branchId + ", md5(n::text) FROM generate_series(1, " + count
                + ") n";
    }

    public static List<Integer> readIds(OfficeProcess office, String tableName) {
        return office.getDatabase().queryRows("SELECT id FROM " + tableName + " ORDER BY id").stream()
                .map(Integer::valueOf)
                .toList();
    }

    public static List<String> readNames(OfficeProcess office, String tableName) {
        return office.getDatabase().queryRows("SELECT name FROM " + tableName + " ORDER BY id");
    }
}
