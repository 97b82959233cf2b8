package dev.slicerelay.capture;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.FileOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A random table {@code t} and steps that change it. A step is SQL, {@link #WRITER} and SQL for a second connection, {@link
 * #HORIZON} or {@link #CRASH}. Each seed uses few groups of operations and few columns, so that they interact.
 */
final class DdlWorkload {
    static final String WRITER = "writer: ";
    static final String HORIZON = "HORIZON";
    static final String CRASH = "CRASH";

    private static final int HORIZON_COUNT = 12;
    private static final Map<String, List<String>> OPERATIONS = FileOperations.readResource(
                    DdlWorkload.class, "ddl-operations.txt")
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(": ", 2))
            .collect(Collectors.groupingBy(
                    parts -> parts[0], TreeMap::new, Collectors.mapping(parts -> parts[1], Collectors.toList())));
    private static final Map<String, String> ABBREVIATIONS = Map.of(
            "add",
            "ALTER TABLE t ADD {column}",
            "retype",
            "ALTER TABLE t ALTER {column} TYPE",
            "update",
            "UPDATE t SET {column} = {value} WHERE id % 3 = {key} % 3",
            "touch",
            "UPDATE t SET version = version + 1 WHERE id % 3 = {key} % 3",
            "insert",
            "INSERT INTO t (id) VALUES ({key}) ON CONFLICT DO NOTHING",
            "create",
            "CREATE TABLE {leaf} PARTITION OF t {bounds}",
            "attach",
            "ALTER TABLE t ATTACH PARTITION {leaf} {bounds}",
            "detach",
            "ALTER TABLE t DETACH PARTITION {leaf}",
            "copy",
            "DROP TABLE IF EXISTS u; CREATE TABLE u (LIKE t INCLUDING ALL, FOREIGN KEY (referenced_id) REFERENCES referenced);"
                    + " INSERT INTO u SELECT * FROM t WHERE id <> {key}");
    private static final List<String> PRIMARY_KEYS =
            List.of("id", "id", "tag, id", "id, created_at, token", "kind, id");
    private static final List<ColumnFamily> FAMILIES = List.of(
            new ColumnFamily("n", "int;int;oid;bigint;five;checked", "-3;4;12"),
            new ColumnFamily("n", "int;oid", "-3;1259"),
            new ColumnFamily("s", "varchar(20);varchar(40);text;char(20)", "'';'2';E'a,\"b\\\\\\t(c) '"),
            new ColumnFamily("ts", "timestamp;timestamptz", "'2021-02-03 04:05:06.7';now()"),
            new ColumnFamily("e", "mood;named_mood", "enum_first(NULL::mood);enum_last(NULL::mood)"),
            new ColumnFamily("c", "pair", "'(1,z)';'(,)';'(1,z,3)'"),
            new ColumnFamily("moods", "mood[]", "ARRAY[enum_last(NULL::mood)];'{a,b}'"),
            new ColumnFamily(
                    "nested", "nested[]", "ARRAY[(enum_last(NULL::mood), NULL)::nested];ARRAY[('a', '(1,z)')::nested]"),
            new ColumnFamily("address", "cidr;inet", "'192.0.2.1/32';'192.0.2.0/24'"),
            new ColumnFamily("document", "xml;text", "'<?xml version=\"1.0\"?><a/>';'<?xml version=\"1.0\"?>bare'"),
            new ColumnFamily("amount", "numeric(6,2);numeric(9,2);numeric(9,1);numeric", "1.25;3"),
            new ColumnFamily("tags", "text[];varchar[]", "'{}';'{a,\"b c\",NULL}'"),
            new ColumnFamily("span", "interval;bytea", "'-1 day 2 hours';'1 year'"),
            new ColumnFamily("bits", "real;oid", "4;12"));
    private static final String COMMON_SCHEMA = """
            CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1);
            CREATE TABLE referenced (id int PRIMARY KEY); INSERT INTO referenced VALUES (1);
            CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN named_mood AS mood;
            CREATE TYPE pair AS (x int, y text); CREATE TYPE nested AS (mood mood, pair pair);
            CREATE DOMAIN five AS int DEFAULT 5; CREATE DOMAIN checked AS int DEFAULT 6 CHECK (VALUE <> 99);
            CREATE PROCEDURE alter_triggers(action text) LANGUAGE plpgsql AS $$ BEGIN
                EXECUTE (SELECT string_agg(format('ALTER TABLE t %s TRIGGER %I', action, tgname), ';')
                    FROM pg_trigger WHERE tgrelid = 't'::regclass AND NOT tgisinternal);
            END $$;
            """;

    private final RandomGenerator random;
    private final boolean isPartitioned;
    private final List<String> groups;
    private final List<ColumnFamily> families;

    /** Columns named {@code name} and {@code name}2, the types to convert them between, and literals. Semicolons separate those. */
    private record ColumnFamily(String name, String types, String values) {}

    /** {@code hasMigrations} adds operations that replace enums, columns and tables. */
    DdlWorkload(long seed, boolean canCrash, boolean hasMigrations) {
        random = new SplittableRandom(seed);
        isPartitioned = seed % 2 == 1;
        List<String> candidates = new ArrayList<>(OPERATIONS.keySet());
        candidates.removeIf(group -> List.of("dml", "migration").contains(group)
                || (group.equals("partition") && !isPartitioned)
                || (group.equals("crash") && !canCrash)
                || (List.of("catalog", "swap").contains(group) && seed % 10 > 1));
        Collections.shuffle(candidates, random);
        groups = new ArrayList<>(candidates.subList(0, random.nextInt(2, 6)));
        groups.addAll(List.of("dml", "dml"));
        groups.addAll(Collections.nCopies(hasMigrations ? groups.size() : 0, "migration"));
        families = List.of(choose(FAMILIES), choose(FAMILIES));
    }

    String generateSchema() {
        List<String> columns = new ArrayList<>(List.of(
                "n int DEFAULT -1",
                "s varchar(20) DEFAULT '7'",
                "id int NOT NULL",
                "version int DEFAULT 0",
                "tag text NOT NULL DEFAULT 'it''s \"a\\b\", %s?'",
                "created_at timestamptz NOT NULL DEFAULT '2020-01-01 10:00+00'",
                "token uuid NOT NULL DEFAULT md5('')::uuid",
                "referenced_id int DEFAULT 1",
                "ts timestamp DEFAULT '2020-01-01'",
                "kind mood NOT NULL DEFAULT enum_last(NULL::mood)",
                "e mood DEFAULT 'a'"));
        if (random.nextBoolean()) {
            // This column needs the trigger function that fixes all settings.
            columns.add("c pair");
        }
        String schema = COMMON_SCHEMA + "CREATE TABLE t (" + String.join(", ", columns) + ", PRIMARY KEY ("
                + choose(PRIMARY_KEYS) + "), FOREIGN KEY (referenced_id) REFERENCES referenced)";
        if (isPartitioned) {
            schema += " PARTITION BY RANGE (id); CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (10);"
                    + " CREATE TABLE p1 (unused int, " + String.join(", ", columns.reversed()) + ");"
                    + " ALTER TABLE p1 DROP unused; ALTER TABLE t ATTACH PARTITION p1 FOR VALUES FROM (10) TO (20)";
        }
        if (families.contains(FAMILIES.getLast())) {
            schema += "; CREATE CAST (real AS oid) WITHOUT FUNCTION AS ASSIGNMENT"
                    + "; CREATE CAST (oid AS real) WITHOUT FUNCTION AS ASSIGNMENT";
        }
        return schema + "; INSERT INTO t (id, n) SELECT id, -id FROM generate_series(0, 19, 2) id"
                + (columns.contains("c pair") ? "; UPDATE t SET c = (id, 'x y')" : "");
    }

    List<String> generateSteps() {
        List<String> steps = new ArrayList<>();
        for (int horizon = 0; horizon < HORIZON_COUNT; horizon++) {
            int transactionKind = random.nextInt(8);
            boolean isInWriter = transactionKind == 0;
            boolean isInTransaction = transactionKind == 1 || transactionKind == 2;
            if (isInWriter || isInTransaction) {
                steps.add(isInWriter ? WRITER + "BEGIN" : "BEGIN");
            }
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                for (String step : generateOperation().split(" \\| ", -1)) {
                    boolean isPlainSql = !step.startsWith(WRITER) && !step.equals(HORIZON) && !step.equals(CRASH);
                    steps.add(isInWriter && isPlainSql ? WRITER + step : step);
                }
            }
            steps.addAll(isInTransaction ? List.of("COMMIT", HORIZON) : List.of(HORIZON));
            if (random.nextDouble() < 0.6) {
                steps.add(WRITER + "COMMIT");
            }
        }
        steps.addAll(List.of(WRITER + "COMMIT", HORIZON));
        return steps;
    }

    private String generateOperation() {
        ColumnFamily family = choose(families);
        int key = random.nextInt(30);
        boolean isFirstColumn = random.nextInt(5) < 3;
        Map<String, String> parameters = new LinkedHashMap<>(ABBREVIATIONS);
        parameters.put("column", family.name + (isFirstColumn ? "" : "2"));
        parameters.put("other_column", family.name + (isFirstColumn ? "2" : ""));
        parameters.put("type", choose(List.of(family.types.split(";"))));
        parameters.put("other_type", choose(List.of(family.types.split(";"))));
        parameters.put("value", random.nextInt(6) == 0 ? "NULL" : choose(List.of(family.values.split(";"))));
        parameters.put("key", Integer.toString(key));
        parameters.put("primary_key", choose(PRIMARY_KEYS));
        parameters.put("leaf", isPartitioned ? "p" + key / 10 : "t");
        parameters.put("bounds", "FOR VALUES FROM (" + key / 10 * 10 + ") TO (" + (key / 10 * 10 + 10) + ")");
        String operation = choose(requireNonNull(OPERATIONS.get(choose(groups))));
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            operation = operation.replace("{" + parameter.getKey() + "}", parameter.getValue());
        }
        return operation;
    }

    private <T> T choose(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
