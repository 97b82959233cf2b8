package dev.slicerelay.rules.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.compile.RulesFixture;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RulesFileTest {
    private static final String RULES = """
            offices: branch
            rules:
              - {table: account, office_column: branch_id, where: "closed_on IS NULL"}
              - table: invoice
                child_of: account
                via: [bill_to_id]
            tables:
              product: {exclude_columns: [purchase_cost]}
            """;

    static Stream<String> listEquivalentFiles() {
        return Stream.of(
                "\uFEFF" + RULES,
                RULES.replace("\n", "\r\n"),
                RULES.replace("\n", "\r"),
                RULES.replace("\n", "  # é\n"),
                RULES.replace("\n", "\t# comment\n"),
                RULES.replace("\n", " \t\n"),
                RULES.replace(": ", ":\t"),
                RULES.strip(),
                RULES + "\n\n...\n");
    }

    @ParameterizedTest
    @MethodSource("listEquivalentFiles")
    void ignoresEditorFormatting(String text, @TempDir Path directory) throws IOException {
        RulesFile file = RulesFile.read(Files.writeString(directory.resolve("rules.yaml"), text));
        assertThat(file).usingRecursiveComparison().ignoringFields("text").isEqualTo(RulesFile.parse(RULES));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            offices:                 | ofices:             | 1 | the nearest valid name is "offices"
            where:                   | were:               | 3 | the nearest valid name is "where"
            exclude_columns          | exclude_column      | 8 | the nearest valid name is "exclude_columns"
            via: [bill_to_id]        | child_of: other     | 6 | duplicate key "child_of"
            tables:                  | rules:              | 7 | duplicate key "rules"
            via: [bill_to_id]        | all_offices: true   | 4 | needs exactly one of
            child_of: account        | where: active       | 4 | needs exactly one of
            child_of: account        | all_offices: true   | 6 | "via" needs child_of or parent_of
            office_column: branch_id | all_offices: false  | 3 | must be true
            table: account,          | ``                  | 3 | the key "table" is missing
            "closed_on IS NULL"      | ""                  | 3 | "where" needs a single, non-empty value
            "closed_on IS NULL"      | null                | 3 | "where" needs a single, non-empty value
            "closed_on IS NULL"      | id IN (1, 2)        | 3 | quote a value that contains a comma
            "closed_on IS NULL"      | "a = '\\UFFFFFFFF'" | 3 | denotes no Unicode character
            "closed_on IS NULL"      | "a = '\\U00110000'" | 3 | invalid YAML
            "closed_on IS NULL"      | "a = '\\0'"         | 3 | U+0000 is not allowed
            "closed_on IS NULL"      | "a = '\\uD800'"     | 3 | U+D800 is not allowed
            [bill_to_id]             | [bill_to_id         | 7 | invalid YAML
            """)
    void reportsLineAndCause(String original, String replacement, int line, String cause) {
        assertThatThrownBy(() -> RulesFile.parse(RULES.replace(original, replacement)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("line " + line + ":", cause);
    }

    @Test
    void refusesAliasesThatExpandBeyondTheSizeLimit() {
        String rule = "{table: a, all_offices: true, where: &text \"id IN (" + "12345,".repeat(100_000) + "0)\"}";
        for (String repetition : List.of("- *rule\n", "- {table: b, all_offices: true, where: *text }\n")) {
            assertThatThrownBy(() -> RulesFixture.parseRules("- &rule " + rule + "\n" + repetition.repeat(49)))
                    .hasMessageContainingAll("line 4:", "aliases expanded");
        }
    }

    @Test
    void reportsEveryMalformedEntry() {
        assertThatThrownBy(() -> RulesFile.parse(RULES.replace("where:", "were:") + """
                references:
                  - {table: a, columns: [b]}
                  - {table: a, columns: [], parent: c}
                  - {table: a, columns: [b], follow: never}
                  - {table: a, columns: [b], follow: false, where: d}
                  - {table: a, columns: [b], parent: c, where: d > now()}
                """))
                .hasMessageContainingAll(
                        "6 errors",
                        "line 3: unknown key",
                        "line 10: a reference needs",
                        "line 11: \"columns\" needs",
                        "line 12: \"follow\" must be",
                        "line 13: a reference with",
                        "line 14: the where predicate of a reference cannot use the current time");
    }

    @Test
    void refusesOtherDocuments() {
        assertThatThrownBy(() -> RulesFile.parse(RULES.replace("IS NULL", "\0")))
                .hasMessageContainingAll("line 3:", "U+0000");
        assertThatThrownBy(() -> RulesFile.parse("# comment\n")).hasMessageContaining("the file is empty");
        assertThatThrownBy(() -> RulesFile.parse(RULES + "---\n" + RULES)).hasMessageContaining("line 9");
        assertThatThrownBy(() -> RulesFile.parse("[".repeat(100_000))).isInstanceOf(ConfigurationException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFileWithByteOrderMark(String encoding, @TempDir Path directory) throws IOException {
        String text = "offices: büro\r\nrules: [{table: unit, all_offices: true}]\r\n";
        Path path = Files.writeString(directory.resolve("rules.yaml"), "\uFEFF" + text, Charset.forName(encoding));
        assertThat(RulesFile.read(path).getText()).isEqualTo(text);
    }

    @Test
    void noBreakSpaceSeparatesTokensOfPredicateAndIsNamedInYamlError() {
        assertThat(new PredicateTokens("name\u00A0<>\u00A0'a\u00A0b'").formatAll())
                .isEqualTo("name <> 'a\u00A0b'");
        assertThatThrownBy(() -> RulesFile.parse("offices:\u00A0branch\nrules: []"))
                .hasMessageContaining("line 1 has a no-break space");
    }

    @Test
    void refusesUnreadableFiles(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("rules.yaml");
        assertThatThrownBy(() -> RulesFile.read(path)).hasMessageContaining("does not exist");
        Files.writeString(path, RULES + "# é\n", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> RulesFile.read(path)).hasMessageContaining("save it as UTF-8");
        Files.writeString(path, RULES + "#".repeat(1 << 20));
        assertThatThrownBy(() -> RulesFile.read(path)).hasMessageContaining("limit of 1 MiB");
    }
}
