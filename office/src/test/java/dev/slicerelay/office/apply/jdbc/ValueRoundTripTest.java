package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueRoundTripTest extends OfficeTestBase {
    private static final List<String> WORST_VALUES = List.of(
            "bigint|9223372036854775807|-9223372036854775808|-9223090561878065152|0",
            "smallint|32767|-32768",
            "integer|2147483647|-2147483648",
            "numeric(15,0)|999999999999999|-10000",
            "numeric(15,5)|9999999999.99999|-0.00001|10000.00000",
            "boolean|t|f",
            "real|NaN|Infinity|-Infinity|-0|0.1|3.4028235e+38|1e-45|7.038531e-26",
            "double precision|NaN|Infinity|-Infinity|-0|0.1|5e-324|1.7976931348623157e+308|9007199254740992",
            "numeric(15,2)|9999999999999.99|-9999999999999.99|0.00|0.07|5.00|NaN",
            "numeric|123456789012345678901|0.000000000000000000001|1.500|NaN|Infinity|-Infinity",
            "date|2024-02-29|0001-01-01|0044-03-15 BC|12000-01-01|infinity|-infinity",
            "time without time zone|00:00:00|24:00:00|23:59:59.999999",
            "timestamp without time zone|2024-02-29 12:00:00.5|0044-03-15 12:00:00 BC|294276-12-31 23:59:59.999999|infinity",
            "timestamp with time zone|2024-02-29 12:00:00+00|0044-03-15 12:00:00+00 BC|12000-01-01 00:00:00.000001+00|-infinity",
            "character(5)|ab   |     ",
            "bytea|\\x|\\x00ff5c|\\xff0000000000000000ff",
            "text||007|NULL|1e3|it's \"a\"\t\\N\n{x,y}\r|\\.|é中\uD83D\uDE00",
            "integer[]|{1,NULL}|{}|[0:1]={1,2}",
            "jsonb|{\"a\": [1.50, null]}",
            "interval|1 year 2 mons -3 days +04:05:06.7",
            "bit(3)|101",
            "money|-$1,234.50",
            "uuid|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");

    @Test
    void insertsUpdatesAndDeletesWorstValuesAsKeysAndColumns() {
        List<String> tables = new ArrayList<>();
        List<String> rows = new ArrayList<>();
        List<String> clearedRows = new ArrayList<>();
        for (String line : WORST_VALUES) {
            List<String> parts = List.of(line.split("\\|", -1));
            String name = "t\"?" + tables.size();
            tables.add(name + ": select " + parts.getFirst() + "; va\"l?ue " + parts.getFirst());
            for (String value : parts.subList(1, parts.size())) {
                rows.add(name + "|" + value + "|" + value);
                clearedRows.add(name + "|" + value + "|null");
            }
        }
        office.setSchema(TestSchemas.parseSchema(tables.toArray(String[]::new)));

        for (List<String> target : List.of(rows, clearedRows, rows, List.<String>of())) {
            assertThat(office.reconcileRows(target.toArray(String[]::new))).isEqualTo(rows.size());
            assertThat(office.listExceptions()).isEmpty();
        }
    }

    @Test
    void rewritesValueWhoseFormResemblesASurrogate() {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; amount bigint"));
        for (String amount : List.of("1", "2", "-9223090561878065152", "3")) {
            assertThat(office.reconcileRows("item|1|" + amount)).isOne();
        }
    }

    @Test
    void storesTenMegabyteText() throws SQLException {
        office.reconcileRows("kind|1|" + "0123456789".repeat(1_000_000) + "|null");

        assertThat(office.queryRows("SELECT length(name) FROM kind")).containsExactly("10000000");
    }

    @Test
    void retainsPaddedKeyThatAVarcharReferencesWithTrailingSpace() {
        office.setSchema(TestSchemas.parseSchema(
                "padded: id character(5)", "child: id bigint; code character varying(8) > padded.id"));
        office.deliverChanges("+padded|a    ", "+child|1|a ");

        office.deliverChanges("-padded|a    ");

        assertThat(office.listExceptions()).containsExactly("RETAINED padded|a    ");
    }

    @Test
    void followsForeignKeysBetweenDifferentTypes() {
        office.setSchema(
                TestSchemas.parseSchema(
                        "word: id text",
                        "padded: id character(5)",
                        "amount: name text; id numeric(20,2) unique",
                        "child: id bigint; a character(3) > word.id; b character(3) > padded.id; c numeric(10,2) > amount.id; d integer > amount.id"));
        office.deliverChanges();
        office.restartOffice();
        List<String> rows =
                List.of("word|ab", "padded|ab   ", "amount|x|1.50", "amount|y|10.00", "child|1|ab |ab |1.50|10");
        office.deliverChanges(rows.stream().map(row -> "+" + row).toList());
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.computeDifference(rows)).isEmpty();

        office.deliverChanges("-word|ab", "-padded|ab   ", "-amount|x", "-amount|y");

        assertThat(office.getDatabase().getReport().retainedCount()).isEqualTo(4);
    }
}
