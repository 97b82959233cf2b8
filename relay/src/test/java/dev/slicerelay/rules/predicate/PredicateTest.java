package dev.slicerelay.rules.predicate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Row;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.catalog.TypeSample;
import dev.slicerelay.rules.compile.RulesFixture;
import dev.slicerelay.rules.syntax.PredicateTokens;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares compiled predicates with PostgreSQL's evaluation of the same text. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class PredicateTest {
    private static final int ROW_COUNT = 200;
    private static final int PREDICATE_COUNT = Integer.getInteger("slicerelay.predicateCount", 600);

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private final List<Row> rows;

    PredicateTest() throws SQLException {
        Random random = new Random(1);
        String columns = IntStream.range(0, TypeSample.ALL.size())
                .mapToObj(
                        index -> ", c" + index + " " + TypeSample.ALL.get(index).type())
                .collect(Collectors.joining());
        String values = IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> TypeSample.ALL.stream()
                        .map(sample -> generateLiteral(random, sample))
                        .collect(Collectors.joining(", ", "(" + id + ", ", ")")))
                .collect(Collectors.joining(", "));
        fixture.resetSchema(TypeSample.TYPE_DEFINITIONS + "CREATE TABLE sample (id int PRIMARY KEY" + columns
                + "); INSERT INTO sample VALUES " + values + ";" + """
                CREATE EXTENSION citext;
                CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
                ALTER TABLE sample ADD "Odd ""Name" int, ADD active boolean, ADD title text COLLATE "en-x-icu", ADD due date,
                  ADD seen timestamptz, ADD email citext, ADD nickname text COLLATE folded, ADD rank priority, ADD pair branch,
                    ADD local_time timestamp;
                UPDATE sample SET "Odd ""Name" = nullif(id % 5, 0), active = nullif(id % 3, 0) = 1, title = chr(60 + id % 60) || '%',
                  due = date '2024-01-01' + id,
                    seen = CASE id WHEN 1 THEN 'infinity' WHEN 2 THEN '-infinity' ELSE timestamptz '2024-01-20Z' + nullif(id, 0) * interval '6h' END,
                    local_time = timestamp '2024-01-20' + id * interval '12h', rank = (enum_range(NULL::priority))[id % 4]
                """);
        rows = fixture.readRows(
                fixture.compileRules("- {table: sample, all_offices: true}")
                        .definition()
                        .schema(),
                0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "active",
                "NOT active",
                "active IS NOT FALSE",
                "active IS UNKNOWN",
                "active = 'yes'",
                "TRUE",
                "ID<>-1 and Id<=+7",
                "\"Odd \"\"Name\" NOT IN (1, 2)",
                "id NOT IN (1, NULL)",
                "id IN (1, 2.0, \"Odd \"\"Name\")",
                "active NOTNULL",
                "NOT id = 1 OR active AND id > 5 IS TRUE",
                "id BETWEEN 1 AND 9 AND active -- comment",
                "id /* comment */ != 1e1",
                "title = 'a%'",
                "title LIKE '_!%' ESCAPE '!'",
                "title LIKE 'a\\%' ESCAPE ''",
                "title = E'\\x61%'",
                "title COLLATE \"C\" < 'a'",
                "due >= DATE '2024-03-01'",
                "due < '20240301'",
                "due < CAST('2024-03-01 12:00' AS timestamp)",
                "rank > 'low'",
                "rank = 'high'::public.priority",
                "email IS NULL",
                "nickname IS NOT NULL"
            })
    void matchesPostgresOnEachSyntax(String predicate) throws SQLException {
        assertSameRows(predicate, compileFilter(predicate));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            titel = 'a'                | the nearest valid name is "title"
            lower(title) = 'a'         | lower(...) is not supported
            id + 1 = 2                 | the only supported arithmetic
            id IN (SELECT 1)           | found "SELECT"
            id = 1; SELECT 1           | found ";"
            title = 'a                 | expected a column or a constant
            title ILIKE 'a'            | found "ILIKE"
            sample.id = 1              | remove the qualifier
            title < 'a'                | append COLLATE "C"
            nickname = 'a'             | nondeterministic collation folded
            email = 'a'                | cannot be evaluated outside PostgreSQL
            email LIKE 'a'             | LIKE needs a text, varchar or char column
            title LIKE 'a\\'           | must not end with its escape character
            due + 1 < current_date     | the only supported arithmetic
            id < now()                 | use a date, timestamp or timestamptz
            due < date_trunc('month', now()) | a time window compares a plain column
            seen::date > current_date  | a time window compares a plain column
            due < localtimestamp       | found "localtimestamp"
            due < now() - 1            | operator does not exist
            due < now() - interval '2000 years' | exceeds the limit of 1,000 years
            due < 'today'              | can depend on the clock
            due < '01/02/03'         | write it in the form '2024-12-31'
            seen < '2024-01-01'        | write it in the form '2024-12-31 00:00+00'
            seen < due                 | use operands of the same type
            id = 'x'                   | invalid input syntax for type integer
            rank = 'none'              | invalid input value for enum
            rank = 'low'::priority     | qualify a user-defined type with its schema
            pair IS NULL               | composite column pair
            id IS UNKNOWN              | must be type boolean
            """)
    void refusesWithCause(String predicate, String expectedMessage) {
        assertThatThrownBy(() -> compileFilter(predicate))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("line 3", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "due >= current_date",
                "due = CURRENT_DATE - 30",
                "due IN (current_date, 1 + current_date)",
                "seen <= NOW ( )",
                "seen > now() - interval '1 month'",
                "current_timestamp - '1 year -3 days 04:00'::interval < seen",
                "due BETWEEN (now() - interval '2' month)::date AND current_date + interval '1 mon 1 day 36 hours' - interval '1 month'",
                "NOT (local_time < current_date + CAST('1.5 weeks' AS interval))",
                "seen IS DISTINCT FROM now() + '6 hours'",
                "now() >= DATE '2024-03-01' AND active"
            })
    void matchesPostgresOnTimeWindows(String predicate) throws SQLException {
        Rule.Filter filter = compileFilter(predicate);
        for (String time : List.of(
                "2024-01-31T00:00:00Z",
                "2024-02-29T23:59:59.999999Z",
                "2024-03-30T12:00:00Z",
                "2024-03-31T06:00:00Z",
                "2025-02-28T18:00:00Z")) {
            String now = "timestamptz '" + time + "'";
            String expectedSql = predicate
                    .replaceAll("(?i)now ?\\( ?\\)|current_timestamp", now)
                    .replaceAll("(?i)current_date", "date(" + now + ")");
            assertThat(rows.stream()
                            .filter(filter.createPredicate(
                                    ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time))))
                            .map(row -> Long.toString(row.getLong(0)))
                            .toList())
                    .as("%s at %s", predicate, time)
                    .isEqualTo(queryIds(expectedSql))
                    .isEqualTo(queryIds(PredicateTokens.replaceClock(filter.sql(), now)));
        }
    }

    @Test
    void limitsDepthButNotLength() throws SQLException {
        assertThatThrownBy(() -> compileFilter("(".repeat(50_000) + "active")).hasMessageContaining("limit of 100");
        String predicate = IntStream.range(50, 5000)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", ", "title = '" + "x".repeat(100_000) + "' OR id IN (", ")"));
        assertSameRows(predicate, compileFilter(predicate));
    }

    @Test
    void matchesPostgresOnRandomPredicates() throws SQLException {
        Random random = new Random(2);
        int refusedCount = 0;
        for (int index = 0; index < PREDICATE_COUNT; index++) {
            String predicate = generatePredicate(random, random.nextInt(3));
            try {
                assertSameRows(predicate, compileFilter(predicate));
            } catch (ConfigurationException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isLessThan(PREDICATE_COUNT / 3);
    }

    private Rule.Filter compileFilter(String predicate) throws SQLException {
        String rule = "- {table: sample, all_offices: true, where: " + new TextNode(predicate) + "}";
        return requireNonNull(
                fixture.compileRules(rule).definition().rules().getFirst().filter());
    }

    private void assertSameRows(String predicate, Rule.Filter filter) throws SQLException {
        List<String> expected = queryIds(predicate);
        assertThat(rows.stream()
                        .filter(filter.createPredicate(0))
                        .map(row -> Long.toString(row.getLong(0)))
                        .toList())
                .as("%s", predicate)
                .isEqualTo(expected);
        assertThat(queryIds(filter.sql())).as("%s", filter.sql()).isEqualTo(expected);
    }

    private List<String> queryIds(String predicate) throws SQLException {
        return fixture.queryTexts("SELECT id FROM public.sample WHERE " + predicate + "\nORDER BY id");
    }

    private static String generatePredicate(Random random, int depth) {
        if (depth == 0) {
            return generateComparison(random);
        }
        String left = generatePredicate(random, depth - 1);
        return switch (random.nextInt(5)) {
            case 0 -> left + " AND " + generatePredicate(random, depth - 1);
            case 1 -> left + " OR " + generatePredicate(random, depth - 1);
            case 2 -> "NOT " + left;
            case 3 -> "NOT (" + left + ")";
            default ->
                "(" + left + ") IS " + chooseElement(random, List.of("NULL", "NOT TRUE", "FALSE", "NOT UNKNOWN"));
        };
    }

    private static String generateComparison(Random random) {
        TypeSample sample = chooseElement(random, TypeSample.ALL);
        String column = "c" + TypeSample.ALL.indexOf(sample);
        String negation = random.nextBoolean() ? " NOT" : "";
        String operator = chooseElement(random, List.of(" = ", " = ", " <> ", " != ", " < ", " <= ", " > ", " >= "));
        Supplier<String> operands = () -> generateOperand(random, sample.category());
        if (sample.category().equals("string") && random.nextInt(3) == 0) {
            return Stream.generate(() -> chooseElement(
                            random, List.of("%", "%", "_", "_", "a", "b", " ", "😀", "\\%", "\\_", "\\\\")))
                    .limit(random.nextInt(5))
                    .collect(Collectors.joining("", column + negation + " LIKE '", "'"));
        }
        return switch (random.nextInt(8)) {
            case 0 -> column + " IS" + negation + (random.nextBoolean() ? " NULL" : " DISTINCT FROM " + operands.get());
            case 1 ->
                column + negation + " BETWEEN " + (random.nextBoolean() ? "SYMMETRIC " : "") + operands.get() + " AND "
                        + operands.get();
            case 2, 3, 4 ->
                Stream.generate(operands)
                        .limit(random.nextInt(1, 5))
                        .collect(Collectors.joining(", ", column + negation + " IN (", ")"));
            case 5 -> operands.get() + operator + column;
            default -> column + operator + operands.get();
        };
    }

    private static String generateOperand(Random random, String category) {
        TypeSample sample = chooseElement(
                random,
                TypeSample.ALL.stream()
                        .filter(other -> other.category().equals(category))
                        .toList());
        String literal = generateLiteral(random, sample);
        return switch (random.nextInt(4)) {
            case 0 -> "c" + TypeSample.ALL.indexOf(sample);
            case 1 -> literal + "::" + sample.type();
            default ->
                category.equals("number") && literal.matches("'[-\\d.e]+'") && random.nextInt(5) > 0
                        ? literal.replace("'", "")
                        : literal;
        };
    }

    private static String generateLiteral(Random random, TypeSample sample) {
        return random.nextInt(12) == 0 ? "NULL" : TypeSample.quoteLiteral(chooseElement(random, sample.values()));
    }

    private static <T> T chooseElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
