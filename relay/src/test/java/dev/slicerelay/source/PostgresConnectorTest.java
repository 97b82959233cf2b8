package dev.slicerelay.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.io.KeepAliveSocketFactory;
import dev.slicerelay.model.PostgresConnector;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PostgresConnectorTest {
    private final int port = PostgresServer.getShared().getPort();

    @ParameterizedTest
    @ValueSource(strings = {"any", "read-write", "prefer-standby"})
    void triesEachAddressOfAName(String serverType) throws SQLException {
        try (Connection connection = connect("localhost:" + port + "/postgres?target_session_attrs=" + serverType)) {
            assertThat(Sql.queryLong(connection, "SELECT inet_server_port()")).isEqualTo(port);
        }
    }

    @Test
    void reportsTheErrorOfEachHostAndTheStateOfOneThatAnswered() {
        int closedPort = Ports.allocatePort();

        assertThatThrownBy(() -> connect("127.0.0.1:" + port + ",127.0.0.1:" + closedPort + "/missing"))
                .hasMessageContainingAll("database \"missing\" does not exist", closedPort + " refused")
                .extracting(error -> ((SQLException) error).getSQLState())
                .isEqualTo("3D000");
    }

    /** The server does not listen on the first address of the name. */
    private static Connection connect(String location) throws SQLException {
        PostgresUrl url = PostgresUrl.parse("postgresql://postgres@" + location, Map.of());
        Properties properties = url.properties();
        KeepAliveSocketFactory.configureDriver(properties);
        return new PostgresConnector(
                        url, name -> name.equals("localhost") ? List.of("127.0.0.2", "127.0.0.1") : List.of(name))
                .openConnection(properties);
    }
}
