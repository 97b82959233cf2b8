package dev.slicerelay.rules.catalog;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A PostgreSQL type with boundary values, and with values that are equal but have different text. */
public record TypeSample(String type, String category, List<String> values) {
    public static final String TYPE_DEFINITIONS = """
            CREATE TYPE public.priority AS ENUM ('low', 'high', 'critical');
            CREATE DOMAIN public.amount AS numeric(8, 2);
            CREATE DOMAIN public.code AS varchar(8);
            """;

    private static final String STRINGS = "| |a|a |a  |A|ab|a b|a\t|b|a%|a_|a\\|\\N|it's|?|é|\uFF21|😀|a😀b|\n\r";
    private static final String FLOATS = "0|-0|1|-1|0.1|1.5|100|16777216|16777217|1e-5|1e15|NaN|Infinity|-Infinity";
    private static final String UUIDS = "00000000-0000-0000-0000-000000000000|A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
            + "|a0eebc999c0b4ef8bb6d6bb9bd380a11|90eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";

    public static final List<TypeSample> ALL = List.of(
            create("smallint", "number", "0|1|-1|2|100|32767|-32768"),
            create("integer", "number", "0|1|-1|2|100|16777217|2147483647|-2147483648"),
            create(
                    "bigint",
                    "number",
                    "0|1|100|16777217|9007199254740993|999999999999999999|-99999999999999999"
                            + "|9223372036854775807|-9223372036854775808"),
            create(
                    "numeric",
                    "number",
                    FLOATS + "|0.00|1.0|1.50|100.000|123456789012345678901.5|1e-30"
                            + "|9223372036854775808|-9223372036854775808|-92233720368547758.08"),
            create("numeric(15, 2)", "number", "0|1|-1|0.1|-0.01|1.5|100|9999999999999.99|-9999999999999.99|NaN"),
            create("numeric(10, 0)", "number", "0|1|-1|2|100|9999999999|NaN"),
            create("numeric(12, 6)", "number", "0|1|0.1|1.5|100|0.00001|-0.000001|NaN"),
            create("numeric(3, -2)", "number", "0|100|-99900|NaN"),
            create("numeric(3, 30)", "number", "0|1e-30|-999e-30"),
            create("numeric(30, 10)", "number", "0|1|0.1|1.5|100|99999999999999999999.9999999999|NaN"),
            create("public.amount", "number", "0|1|1.5|-999999.99"),
            create("real", "number", FLOATS + "|3.4028235e38|1.4e-45|1e6"),
            create("double precision", "number", FLOATS + "|9007199254740992|1.7976931348623157e308|4.9e-324|2e23"),
            create("text", "string", STRINGS),
            create("varchar(8)", "string", STRINGS),
            create("character(4)", "string", STRINGS),
            create("character(6)", "string", STRINGS),
            create("name", "string", STRINGS),
            create("public.code", "string", STRINGS),
            create(
                    "date",
                    "date",
                    "2024-02-29|2000-01-01|1999-12-31|0001-01-01|0001-12-31 BC|4714-11-24 BC"
                            + "|12000-01-01|5874897-12-31|infinity|-infinity"),
            create(
                    "timestamp",
                    "date",
                    "2024-02-29|2024-02-29 00:00:00.000001|1999-12-31 23:59:59.9|12000-01-01"
                            + "|4714-11-24 00:00:00 BC|294276-12-31 23:59:59.999999|infinity|-infinity"),
            create(
                    "timestamptz",
                    "instant",
                    "2024-02-29 00:00+00|2024-02-29 05:30+05:30|1883-01-01 00:00:00.5-07:52:58"
                            + "|0001-01-01 00:00+01|294276-12-31 23:59:59.999999+00|infinity|-infinity"),
            create("time", "time", "00:00|00:00:00.000001|12:30:15.5|23:59:59.999999|24:00"),
            create("timetz", "timetz", "12:00+00|13:00+01|12:00:00+00:00|24:00-15:59"),
            create(
                    "interval",
                    "interval",
                    "0|1 day|24 hours|1 mon|30 days|1 year|360 days|-1 day +24:00:00.5|-00:00:00.5"
                            + "|-1 year -2 mons 3 days -04:05:06|178000000 years|2562047788:00:54.775807"),
            create("boolean", "boolean", "true|false"),
            create("uuid", "uuid", UUIDS),
            create("bytea", "bytea", "|\\x00|\\x0000|\\x7f|\\x80|\\xff5c0a|a"),
            create("public.priority", "enum", "low|high|critical"),
            create("inet", "inet", "192.0.2.1|192.0.2.1/32|192.0.2.1/24|2001:db8::1"),
            create("bit(3)", "bit", "000|101"),
            create("varbit", "varbit", "|0|00|101"),
            create("\"char\"", "char", "|a|A|\\377"),
            create("int4range", "range", "empty|[1,1)|[1,2]|[1,3)|(,)"),
            create("text[]", "array", "{}|{NULL}|{\"NULL\"}|{a,\"\"}|{{a},{b}}|[0:0]={a}|{a}"),
            create("money", "money", "0|1.5|-92233720368547758.08"),
            create("jsonb", "jsonb", "null|1|1.0|{\"a\": \"\\n\"}"));

    private static TypeSample create(String type, String category, String values) {
        return new TypeSample(type, category, List.of(values.split("\\|", -1)));
    }

    public static String quoteLiteral(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    /** Returns the statements that create {@code table (id, value)} with each value, and then NULL, from id 0. */
    public String formatTable(String table) {
        String rows = IntStream.range(0, values.size())
                .mapToObj(index -> "(" + index + ", " + quoteLiteral(values.get(index)) + "), ")
                .collect(Collectors.joining());
        return "CREATE TABLE " + table + " (id int PRIMARY KEY, value " + type + "); INSERT INTO " + table + " VALUES "
                + rows + "(" + values.size() + ", NULL);";
    }

    @Override
    public String toString() {
        return type;
    }
}
