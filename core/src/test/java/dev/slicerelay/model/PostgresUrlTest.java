package dev.slicerelay.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresUrlTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            postgresql://ann@db.example:6000/shop          | db.example:6000/shop
            postgres://ann@db.example                      | db.example:5432/ann
            postgresql:///shop?host=db.example&port=6000   | db.example:6000/shop
            postgresql://[::1],standby:5433/my%20shop      | [::1]:5432,standby:5433/my%20shop
            jdbc:postgresql://db.example/shop?password=abc | db.example:5432/shop
            postgresql:///shop?host=a,b,c&port=6000,,6002  | a:6000,b:5432,c:6002/shop
            postgresql:///shop?host=::1,fe80::2&port=6000  | [::1]:6000,[fe80::2]:6000/shop
            postgresql://a:,b:6000/shop?load_balance_hosts=random | a:5432,b:6000/shop
            jdbc:postgresql:shop                           | localhost:5432/shop
            """)
    void extractsHostsAndDatabase(String url, String expected) {
        assertThat(PostgresUrl.parse(url, Map.of()).jdbcUrl()).isEqualTo("jdbc:postgresql://" + expected);
    }

    @Test
    void translatesLibpqParameters() {
        PostgresUrl url = PostgresUrl.parse(
                "postgresql://ann:p%2F+@w@host/shop?sslmode=require&target_session_attrs=read-write", Map.of());
        assertThat(url.properties())
                .isEqualTo(Map.of(
                        "user", "ann", "password", "p/+@w", "sslmode", "require", "targetServerType", "primary"));
        assertThat(url).hasToString("postgresql://ann@host:5432/shop");
    }

    @Test
    void prefersUrlToEnvironment() {
        PostgresUrl url = PostgresUrl.parse(
                "jdbc:postgresql://host/shop?user=ann+b", Map.of("PGUSER", "other", "PGPASSWORD", "secret"));
        assertThat(url.properties()).isEqualTo(Map.of("user", "ann b", "password", "secret"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mysql://ann:s3cret@host/shop",
                "postgresql://ann:s3cret%zz@host/shop",
                "postgresql://ann:1/s3cret@host/shop",
                "postgresql://ann:s3cret@host:99999/shop",
                "postgresql://ann:1?s3cret@host/shop",
                "postgresql://host/shop&password=s3cret",
                "jdbc:postgresql://host/shop;user=ann;Password=s3cret",
                "jdbc:postgresql://host/shop?user=ann;password=s3cret",
                "jdbc:postgresql://host/shop?user=ann?password=s3cret",
                "postgresql://host/shop?sslmode=require password = s3cret",
                "postgresql://ann;password=s3cret@host/shop",
                "postgresql:///shop?host=/run/postgresql&password=s3cret"
            })
    void rejectsInvalidUrlWithoutRepeatingPassword(String url) {
        assertThatThrownBy(() -> PostgresUrl.parse(url, Map.of()))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining("s3cret");
    }
}
