package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A row with text that has no UTF-8 form, here the byte 0x81, is parked, and delays no other row. */
@ParameterizedClass
@ValueSource(strings = {"SQL_ASCII", "WIN1252"})
class UntranslatableTextTest {
    @RegisterExtension
    final ClusterFixture fixture;

    UntranslatableTextTest(String encoding) {
        String name = "encoded_" + UUID.randomUUID().toString().replace("-", "");
        PostgresServer.getShared()
                .getDatabase("postgres")
                .execute("CREATE DATABASE " + name + " TEMPLATE template0 ENCODING " + encoding);
        fixture = new ClusterFixture(PostgresServer.getShared().getDatabase(name));
    }

    @Test
    void rowIsParkedUntilItIsCorrected() {
        Database source = fixture.getSource();
        LocalCluster cluster = fixture.getCluster();
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int, name varchar(9), tags text[], secret text);
                CREATE TABLE tag (code text PRIMARY KEY);
                CREATE TABLE event (detail text, code char(3));
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, 1, 'café', '{a}', NULL), (2, 1, E'b\\x81', NULL, NULL),
                    (3, 1, '', NULL, E'\\x81'), (4, 1, NULL, NULL, NULL);
                INSERT INTO tag VALUES (E'\\x81'), (E'\\x8d'), ('plain');
                INSERT INTO event VALUES ('é', E'\\x81'), ('é', E'\\x81'), ('plain', 'a')""");
        fixture.installRules("""
                offices: branch
                rules:
                  - {table: customer, office_column: branch_id}
                  - {table: tag, all_offices: true}
                  - {table: event, all_offices: true}
                tables:
                  customer: {exclude_columns: [secret]}
                """);
        cluster.startRelay();
        List<OfficeProcess> offices = List.of(
                cluster.startOffice("1", DatabaseKind.SQLITE), cluster.startOffice("2", DatabaseKind.POSTGRESQL));
        assertRows(offices, List.of("1", "3", "4"), 5, List.of(), 4);

        source.execute("""
                INSERT INTO customer VALUES (5, 2, 'é', ARRAY[E'\\x81'], NULL), (6, 2, E'é\\x7f', NULL, E'\\x81');
                UPDATE customer SET branch_id = 2 WHERE id IN (2, 3);
                DELETE FROM tag WHERE code = E'\\x8d';
                DELETE FROM event WHERE ctid = '(0,1)'""");
        assertRows(offices, List.of("1", "4"), 2, List.of("3", "6"), 4);
        assertThat(cluster.runCommand("parked", "list").stdout()).contains("no UTF-8 form");

        source.execute("""
                UPDATE customer SET name = 'corrected', tags = NULL, secret = NULL WHERE id > 1;
                UPDATE tag SET code = 'é' WHERE code <> 'plain';
                UPDATE event SET code = 'b'""");
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    @Test
    void rowArrivesWithoutItsUntranslatableColumns() {
        Database source = fixture.getSource();
        LocalCluster cluster = fixture.getCluster();
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, memo text, secret text);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, E'\\x81', 'a'), (2, E'\\x81', E'\\x81')""");
        String rules = "offices: branch\nrules: [{table: customer, all_offices: true}]\n";
        fixture.installRules(rules);
        cluster.startRelay();
        List<OfficeProcess> offices = List.of(
                cluster.startOffice("1", DatabaseKind.SQLITE), cluster.startOffice("2", DatabaseKind.POSTGRESQL));
        cluster.waitForOffices(offices);
        source.execute("INSERT INTO customer VALUES (3, E'\\x81', NULL)");
        cluster.waitForOffices(offices);

        source.execute("ALTER TABLE customer DROP memo");
        assertRows(offices, List.of("1", "3"), 1, List.of("1", "3"), 1);

        fixture.installRules(rules + "tables: {customer: {exclude_columns: [secret]}}");
        fixture.awaitExceptions();
        fixture.awaitExactSlices();
    }

    @Test
    void paddedNonAsciiTextIsExact() {
        Database source = fixture.getSource();
        LocalCluster cluster = fixture.getCluster();
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int, code char(6) PRIMARY KEY, city char(9), towns char(9)[]);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, 'é', 'Köln', '{Köln}'), (2, 'ééé', 'Bonn', NULL), (3, 'éa', '', NULL);
                CREATE TYPE address AS (city char(9));
                ALTER TABLE customer ADD home address;
                UPDATE customer SET home = '(Köln)'""");
        cluster.installRules("{offices: branch, rules: [{table: customer, all_offices: true}]}");
        cluster.startRelay();
        List<OfficeProcess> offices = List.of(
                cluster.startOffice("1", DatabaseKind.SQLITE), cluster.startOffice("2", DatabaseKind.POSTGRESQL));
        cluster.waitForOffices(offices);
        source.execute("UPDATE customer SET id = 4 WHERE id = 1; DELETE FROM customer WHERE id = 3");

        assertRows(offices, List.of("2", "4"), 0, List.of("2", "4"), 0);
    }

    private void assertRows(
            List<OfficeProcess> offices,
            List<String> firstIds,
            long firstParkedCount,
            List<String> secondIds,
            long secondParkedCount) {
        fixture.getCluster().waitForOffices(offices);
        assertThat(offices)
                .map(office -> office.getDatabase().queryRows("SELECT id FROM customer ORDER BY id"))
                .containsExactly(firstIds, secondIds);
        assertThat(offices)
                .map(office -> office.getDatabase().queryLong("SELECT count(*) FROM _slicerelay_exception"))
                .containsExactly(firstParkedCount, secondParkedCount);
        fixture.getCluster().runCommand("verify").requireSuccess();
    }
}
