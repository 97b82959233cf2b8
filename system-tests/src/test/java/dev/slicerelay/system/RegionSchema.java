package dev.slicerelay.system;

import dev.slicerelay.testkit.Queries;

/** The {@link ShopSchema} with regions: offices 1 and 2 are in region {@code north}, and office 3 is in {@code south east}. */
public final class RegionSchema {
    public static final String NORTH = "north";
    public static final String SOUTH = "south east";

    private RegionSchema() {}

    public static void install(ClusterFixture fixture) {
        fixture.commitSql(
                Queries.loadResource(ShopSchema.class, "shop.sql")
                        + "; ALTER TABLE branch ADD region text; UPDATE branch SET region = CASE id WHEN 3 THEN 'south east' ELSE 'north' END");
        fixture.installRules(formatRules("region"));
        fixture.recordCommits("1", "2", "3");
        fixture.getCluster().createAllTokens();
    }

    public static String formatRules(String regionColumn) {
        return Queries.loadResource(ShopSchema.class, "shop.yaml")
                .replace("offices: branch", "offices: {table: branch, region_column: " + regionColumn + "}");
    }
}
