package dev.slicerelay.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.model.Release;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.system.migration.ActivationTest;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.Queries;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

@Tag("optional")
final class ConsoleBrowserTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    /** The lowest contrast ratio of a badge, in percent. A canvas converts any CSS color to sRGB. */
    private static final String MIN_BADGE_CONTRAST = """
            100 * Math.min(...[...document.querySelectorAll('.badge')].map((badge) => {
              const [dark, light] = ['color', 'backgroundColor'].map((property) => {
                const canvas = new OffscreenCanvas(1, 1).getContext('2d');
                canvas.fillStyle = getComputedStyle(badge)[property];
                canvas.fillRect(0, 0, 1, 1);
                const { data } = canvas.getImageData(0, 0, 1, 1);
                return [0.2126, 0.7152, 0.0722].reduce((sum, weight, index) => sum + weight * ((data[index] / 255 + 0.055) / 1.055) ** 2.4, 0.05);
              }).sort();
              return light / dark;
            }))""";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final String address = "127.0.0.1:" + Ports.allocatePort();

    @Test
    void operatorFindsAndExplainsARefusalAmong1500Offices() throws IOException {
        try (Browser browser = Browser.start()) {
            OfficeProcess office = startClusterWithRefusal();
            browser.driver().get("https://" + address + "/");
            checkFleetPage(browser);
            checkPhoneWidth(browser);

            browser.waitForText("#sign-in-notice", "Sign in");
            assertThat(browser.driver().getPageSource()).doesNotContain("onerror");
            signIn(browser);
            checkOfficePage(browser);
            checkQuestionIsKept(browser);

            office.getDatabase().execute(formatRefusingTrigger("refuse_again", "another reason"));
            office.getDatabase().execute("DROP TRIGGER refuse_kind");
            cluster.runHelperCommand("parked", "retry", "--office", "2").requireSuccess();
            browser.waitForText("#exceptions", "another reason");
            browser.waitForText("#explanation", "another reason");

            office.getDatabase().execute("DROP TRIGGER refuse_again");
            cluster.runCommand("parked", "retry", "--office", "2").requireSuccess();
            browser.waitForText("#exceptions", "No rows are parked");
            browser.waitForText("#ledger", "price 2 0 0 0");
            browser.waitForText("#explanation .good", "delivered");
            checkUndeliveredRow(browser, office);
            assertThat(browser.readErrors()).isEmpty();

            cluster.runCommand("console-password", "--rotate").requireSuccess();
            browser.waitForText("#sign-in-notice", "Sign in");
            checkPauseAndPendingDefinition(browser);
            checkLostConnection(browser);
        }
    }

    @Test
    void operatorFollowsAMoveInAFleetWithEdgesDevicesAndWrites() throws IOException {
        try (Browser browser = Browser.start()) {
            fixture.allowWarning("rejected");
            fixture.getSource().execute(MovesTest.SCHEMA + "; INSERT INTO branch SELECT generate_series(6, 2500)");
            fixture.installRules(MovesTest.RULES + "writes: [{table: price, delete: true}]");
            cluster.createAllTokens();
            String relay = cluster.startRelay("--http", address).getAddress();
            String edge = cluster.startRegionEdge("2", List.of(relay)).getAddress();
            OfficeProcess loser = cluster.startOffice("1", DatabaseKind.SQLITE);
            cluster.startDevice("2", "till", List.of(edge), "--no-page-merge");
            fixture.awaitExactSlices(List.of(loser));
            cluster.runHelperCommand("wait", "--office", "2", "--device", "till", "--timeout", "2m")
                    .requireSuccess();
            browser.driver().get("https://" + address + "/");
            browser.waitForText("#moves", "No recent commit");

            fixture.commitSql("UPDATE branch SET list_id = CASE id WHEN 2 THEN 1 END WHERE id < 3");
            loser.getDatabase().execute("""
                    INSERT INTO slicerelay_outbox (operations) VALUES ('[{"delete": "price", "key": {"id": 1}}]')""");
            browser.waitForText("#moves", "1 of 3 waiting", "1 office gained, 1 lost", "2/till applied 30,001");
            browser.waitForText("#fleet-figures", "Devices connected", "2 / 2,501", "of 2,500 offices", "1 rejected");
            browser.waitForText("#edges", edge, "region 2", "ready", Release.VERSION);
            browser.waitForText("#office-versions", Release.VERSION + " (2)");
            browser.waitForText("#omitted-offices", "2,501 match");
            assertThat(browser.countElements("#office-grid a")).isEqualTo(2000);
            assertThat(browser.driver().getPageSource()).doesNotContain("--no-page-merge");
            assertThat(browser.evaluateNumber(MIN_BADGE_CONTRAST)).isGreaterThanOrEqualTo(450);
            signIn(browser);
            browser.waitForText("#moves", "--no-page-merge", "price 30,000", "never connected");
            browser.saveScreenshot("moves");

            enterSearch(browser, "2499");
            browser.waitForText("#offices tbody", "2499", "never connected");
            enterSearch(browser, "rejected");
            assertThat(browser.findElement("#offices tbody").getText())
                    .startsWith("1 live, degraded")
                    .doesNotContain("till");
            browser.findElement("#moves a[href='#office=2%2Ftill']").click();
            browser.waitForText("#devices", "2/till live", "2 never connected");
            browser.waitForText("#office-figures", Release.VERSION, edge);
            browser.waitForText("#ledger", "price 30,000");
            browser.waitForText("#moves", "2/till applied");
            browser.saveScreenshot("device");

            cluster.runHelperCommand("pause", "--all").requireSuccess();
            browser.waitForText("#problems", "Deliveries to 2,501 offices are paused");
            assertThat(browser.readErrors()).isEmpty();
        }
    }

    private static void checkQuestionIsKept(Browser browser) {
        browser.setViewport(1360, 400);
        browser.findElement("[name=table]").sendKeys(Keys.chord(Keys.CONTROL, "a"), " kind ");
        browser.findElement("[name=key]").sendKeys(Keys.chord(Keys.CONTROL, "a"), " 1 \n");
        browser.waitForText("#explanation", "in the slice, parked");
        assertThat(browser.driver().getCurrentUrl()).endsWith("#office=2&table=kind&key=1");
        assertThat(browser.evaluateNumber("document.getElementById('explanation').getBoundingClientRect().bottom"))
                .isLessThanOrEqualTo(400);
        long scrollY = browser.evaluateNumber("scrollY");

        browser.driver().navigate().refresh();
        awaitQuestion(browser, scrollY);
        browser.driver().executeScript("document.querySelector('h1 a').click()");
        browser.waitForText("#fleet-figures", "Worst lag");
        browser.driver().navigate().back();
        awaitQuestion(browser, scrollY);
        browser.setViewport(1360, 1100);
    }

    private static void awaitQuestion(Browser browser, long expectedScrollY) {
        browser.waitForText("#explanation", "in the slice, parked");
        assertThat(browser.findElement("[name=table]").getDomProperty("value")).isEqualTo("kind");
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> Math.abs(browser.evaluateNumber("scrollY") - expectedScrollY) <= 1);
    }

    private void checkPauseAndPendingDefinition(Browser browser) throws IOException {
        browser.findElement("h1 a").click();
        // Office 2 is stopped and lacks a change.
        browser.waitForText("#fleet-figures section:nth-child(2) .warning", " s");
        cluster.runHelperCommand("pause", "--office", "1").requireSuccess();
        enterSearch(browser, "paused");
        browser.waitForText("#offices tbody", "1", "paused");
        browser.waitForText("#problems", "Deliveries to 1 office are paused");

        ActivationTest.suppressActivation(fixture.getSource());
        fixture.installRules(
                Queries.loadResource(ShopSchema.class, "shop.yaml") + "  - {table: kind, all_offices: true}\n");
        browser.waitForText(
                "#problems", "has been pending", cluster.getRelayAddresses().getFirst() + " has prepared");
        browser.saveScreenshot("pending");
        fixture.getSource().execute("DROP FUNCTION skip_update CASCADE");
        await().atMost(ClusterFixture.TIMEOUT).until(() -> browser.countElements("#problems .busy") == 0);
    }

    private void checkLostConnection(Browser browser) throws IOException {
        enterSearch(browser, "");
        browser.setViewport(375, 740);
        browser.driver().executeScript("document.getElementById('offices').scrollIntoView(); scrollBy(0, -150)");
        cluster.getRelays().getFirst().kill();
        browser.waitForText("#problems", "does not answer");
        assertThat(browser.evaluateNumber("document.getElementById('problems').getBoundingClientRect().top"))
                .isBetween(0L, 20L);
        browser.saveScreenshot("phone-lost-connection");

        browser.findElement("#sign-in").click();
        browser.findElement("[name=password]").sendKeys("any\n");
        browser.waitForText("#sign-in-error", "does not answer");
        browser.saveScreenshot("phone-sign-in");
        cluster.getRelays().getFirst().start();
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> browser.countElements("main.stale, #sign-in-error:not([hidden])") == 0);
        browser.findElement("#cancel-sign-in").click();
        assertThat(browser.countElements("dialog[open]")).isZero();
    }

    /** Ends on the page of the degraded office. */
    private static void checkPhoneWidth(Browser browser) throws IOException {
        browser.setViewport(375, 1500);
        enterSearch(browser, "Degraded");
        assertThat(browser.countElements("#offices tbody tr")).isEqualTo(1);
        assertThat(browser.countElements("#offices .good")).isZero();
        assertThat(browser.evaluateNumber("document.querySelector('#lag-plot text').getBoundingClientRect().height"))
                .isGreaterThan(10);
        assertThat(browser.evaluateNumber("document.documentElement.scrollWidth"))
                .isLessThanOrEqualTo(375);
        browser.saveScreenshot("phone-fleet");

        new Actions(browser.driver())
                .click(browser.findElement("#offices .badge"))
                .perform();
        browser.waitForText("#office-figures .warning", "live, degraded");
        browser.saveScreenshot("phone-office");
        browser.setViewport(1360, 1100);
    }

    private static void checkPageStateIsKept(Browser browser) {
        enterSearch(browser, "never connected");
        browser.driver().executeScript("scrollTo(0, 9000)");
        browser.driver().navigate().refresh();
        browser.waitForText("#office-legend", "1,498 inactive");
        assertThat(browser.evaluateNumber("scrollY")).isBetween(8990L, 9010L);

        browser.driver().executeScript("document.querySelector('#offices a').click()");
        browser.waitForText("#office-title", "Office");
        browser.driver().navigate().refresh();
        browser.waitForText("#office-title", "Office");
        browser.driver().navigate().back();
        browser.waitForText("#office-legend", "1,498 inactive");
        assertThat(browser.evaluateNumber("scrollY")).isBetween(8990L, 9010L);
        assertThat(browser.countElements("#offices tbody tr")).isEqualTo(1498);
    }

    private static void enterSearch(Browser browser, String query) {
        browser.findElement("#search").sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, query);
        awaitOfficeList(browser);
    }

    private static void awaitOfficeList(Browser browser) {
        await().atMost(ClusterFixture.TIMEOUT).until(() -> browser.countElements("#offices[aria-busy]") == 0);
    }

    private OfficeProcess startClusterWithRefusal() {
        ShopSchema.install(fixture);
        fixture.allowWarning("parked|" + FaultWarnings.LOST_RELAY);
        fixture.commitSql("INSERT INTO branch SELECT generate_series(4, 1500)");
        cluster.createAllTokens();
        cluster.startRelay("--http", address);
        cluster.startOffice("1", DatabaseKind.SQLITE);
        OfficeProcess office = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        office.getDatabase().execute(formatRefusingTrigger("refuse_kind", MARKUP));
        fixture.commitSql("INSERT INTO branch_list VALUES (2, 1)");
        return office;
    }

    private static String formatRefusingTrigger(String name, String message) {
        return "CREATE TRIGGER " + name + " BEFORE INSERT ON kind WHEN NEW.id = 1 BEGIN SELECT RAISE(ABORT, '" + message
                + "'); END";
    }

    private void checkUndeliveredRow(Browser browser, OfficeProcess office) {
        office.kill();
        fixture.commitSql("DELETE FROM branch_list");
        browser.waitForText("#explanation .warning", "not in the slice, undelivered");
        Object textWhileWaiting = browser.driver()
                .executeScript(
                        "document.getElementById('explain-form').requestSubmit(); return document.getElementById('explanation').textContent");
        assertThat(textWhileWaiting).isEqualTo("Loading.");
    }

    private void checkFleetPage(Browser browser) throws IOException {
        browser.waitForText("#fleet-figures", "2 / 1,500", "2 held");
        browser.waitForText("#relays", cluster.getRelayAddresses().getFirst(), "ready");
        browser.waitForText("#lag-plot", "Worst");
        assertThat(browser.findElement("#offices a").getText()).isEqualTo("2");
        assertThat(browser.countElements("#office-grid a")).isEqualTo(1500);
        browser.saveScreenshot("fleet");
        browser.findElement("#show-all").click();
        awaitOfficeList(browser);
        assertThat(browser.countElements("#offices tbody tr")).isEqualTo(1500);
        enterSearch(browser, "1499");
        assertThat(browser.findElement("#offices a").getText()).isEqualTo("1499");
        enterSearch(browser, "parked");
        assertThat(browser.countElements("#offices tbody tr")).isEqualTo(1);
        checkPageStateIsKept(browser);
    }

    private void signIn(Browser browser) {
        browser.findElement("#sign-in").click();
        browser.findElement("[name=password]").sendKeys("wrong\n");
        browser.waitForText("#sign-in-error", "not accepted");
        browser.findElement("[name=password]")
                .sendKeys(cluster.runCommand("console-password").requireSuccess());
    }

    private static void checkOfficePage(Browser browser) throws IOException {
        browser.waitForText("#exceptions", "kind(1)", MARKUP, "Holds back 2 rows: product(1), price(11)");
        assertThat(browser.countElements("main img")).isZero();
        browser.waitForText("#ledger", "price 1 0 1 0");
        browser.findElement("[name=table]").sendKeys(MARKUP);
        browser.findElement("[name=key]").sendKeys("1\n");
        browser.waitForText("#explanation", MARKUP, "is not replicated");
        assertThat(browser.readErrors()).singleElement().asString().contains("400");
        browser.findElement("#exceptions button").click();
        browser.waitForText("#explanation", "in the slice, parked", "branch_list");
        assertThat(browser.countElements("#explanation .good")).isZero();
        browser.saveScreenshot("office");
    }
}
