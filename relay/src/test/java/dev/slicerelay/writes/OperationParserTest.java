package dev.slicerelay.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.slicerelay.writes.Operation.Literal;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationParserTest {
    private static final String VALID = """
            [{"insert": "a", "values": {"b": 1.50, "c": [1, {"d": null}], "e": "00ff"}},
             {"update": "a", "key": {"b": {"from": 0, "column": "b"}}, "set": {"c": true}, "add": {"d": -2}, "expect": {"c": "x"}},
             {"delete": "a", "key": {"b": {"from": 7, "column": "b", "write_id": "w"}}}, {"call": "f", "arguments": {"b": 1e3}}]""";

    private static final List<String> FRAGMENTS = List.of(
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            "\"",
            "\\",
            "null",
            "-",
            "1e999999999",
            "1e-2147483647",
            "1e99999999999",
            "\\u0000",
            "\\ud800",
            "\0",
            "\"from\"",
            "\"key\"",
            "\"insert\"",
            "{}",
            "[]",
            "😀",
            "9".repeat(1200),
            "[".repeat(150));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                             | must be a JSON array
            []                                                             | at least one operation
            {"insert": "a"}                                                | must be a JSON array
            [{"call": "f"}] x                                              | not valid JSON at line 1
            [1]                                                            | operation 0: an operation is an object
            [{"call": "f"}, {"call": "f", "delete": "a"}]                  | operation 1: an operation is an object
            [{"insert": "a", "values": {"b": 1, "b": 2}}]                  | Duplicate field
            [{"insert": "a", "value": {}}]                                 | unknown field "value"
            [{"insert": "a"}]                                              | insert needs "values"
            [{"insert": 1, "values": {}}]                                  | "insert" must be a name
            [{"delete": "a", "key": {}}]                                   | delete needs "key"
            [{"delete": "a", "key": 1}]                                    | "key" must be an object
            [{"update": "a", "key": {"b": 1}}]                             | needs a column under "set" or "add"
            [{"insert": "a", "values": {"b": {"from": 0, "column": "b"}}}] | index of an earlier operation
            """)
    void namesTheCauseOfAMalformedWrite(String text, String expectedMessage) {
        assertThatExceptionOfType(RejectedException.class)
                .isThrownBy(() -> OperationParser.parseOperations(text))
                .withMessageStartingWith("malformed: ")
                .withMessageContaining(expectedMessage);
    }

    @Test
    void anyTextYieldsOperationsOrAShortAsciiReason() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int trial = 0; trial < 30_000; trial++) {
            StringBuilder text = new StringBuilder(VALID);
            for (int edit = random.nextInt(3); edit >= 0; edit--) {
                int start = random.nextInt(text.length());
                text.replace(start, start + random.nextInt(5), FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
            }
            try {
                OperationParser.parseOperations(text.toString())
                        .forEach(operation -> convertLiterals(operation, random));
                acceptedCount++;
            } catch (RejectedException e) {
                assertThat(e.getMessage()).as(text.toString()).matches("[ -~]{1,700}");
            }
        }
        assertThat(acceptedCount).isGreaterThan(300);
    }

    private static void convertLiterals(Operation operation, Random random) {
        List<String> types = List.of("integer", "bytea", "jsonb", "text", "integer[]");
        Stream.of(operation.key(), operation.values(), operation.additions(), operation.expectations())
                .flatMap(values -> values.values().stream())
                .filter(Literal.class::isInstance)
                .map(value -> ((Literal) value).json())
                .forEach(json -> {
                    String type = json.isContainerNode() || random.nextBoolean()
                            ? "jsonb"
                            : types.get(random.nextInt(types.size()));
                    assertThat(String.valueOf(ValueText.formatLiteral(json, type, "column")))
                            .doesNotContain("\0")
                            .hasSizeLessThan(5000);
                });
    }
}
