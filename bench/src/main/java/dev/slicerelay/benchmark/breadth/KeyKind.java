package dev.slicerelay.benchmark.breadth;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;

/** The type of every primary and foreign key of the generated source. */
enum KeyKind {
    INTEGER("$1_id bigint NOT NULL", "$1_id", "$1"),
    /** 20 pseudorandom characters, so key order is unrelated to storage order. */
    TEXT("$1_code text NOT NULL", "$1_code", "left(md5($1::text), 20)"),
    COMPOSITE(
            "$1_series text NOT NULL, $1_number integer NOT NULL", "$1_series, $1_number", "'S-' || $1 % 50, $1 / 50");

    private final String declaration;
    private final String columns;
    private final String value;

    KeyKind(String declaration, String columns, String value) {
        this.declaration = declaration;
        this.columns = columns;
        this.value = value;
    }

    void generateSource(Database source, int rowCount) {
        source.execute(Queries.loadResource(KeyKind.class, "create-source.sql")
                .replaceAll("DECLARE\\((\\w+)\\)", declaration)
                .replaceAll("COLUMNS\\((\\w+)\\)", columns)
                .replaceAll("KEY\\((\\w+)\\)", value)
                .replace("ROW_COUNT", Integer.toString(rowCount)));
        source.execute("VACUUM ANALYZE");
    }
}
