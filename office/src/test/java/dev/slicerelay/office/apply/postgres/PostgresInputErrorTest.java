package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresInputErrorTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            ltree    ; a.b      ; two words
            hstore   ; "a"=>"b" ; a=>b=>
            tsquery  ; 'a'      ; two words
            tsvector ; 'a'      ; a:0x
            jsonpath ; $."a"    ; $.unknown()
            regclass ; pg_am    ; missing_table
            regtype  ; integer  ; missing_type
            """)
    void parksOnlyTheRowThatATypeRefuses(String type, String validText, String invalidText, @TempDir Path directory)
            throws SQLException {
        try (TestOffice office = new TestOffice(TestOffice.Engine.POSTGRES, directory)) {
            office.executeSql(
                    "CREATE EXTENSION ltree; CREATE EXTENSION hstore",
                    "CREATE TABLE item (id int PRIMARY KEY, value " + type + ")");
            office.setSchema(TestSchemas.parseSchema("item: id integer; value text"));
            office.deliverChanges("+item|1|" + validText);

            office.deliverChanges("~item|1|" + invalidText, "+item|2|" + invalidText, "+item|3|" + validText);

            assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED item|1", "PARKED item|2");
            assertThat(office.queryRows("SELECT id FROM item ORDER BY id")).containsExactly("1", "3");
        }
    }
}
