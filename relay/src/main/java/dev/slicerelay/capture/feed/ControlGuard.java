package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.horizon.Activation;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.control.KnownPolicy;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Holds the feed to the pauses and rules of the control log, which the horizons of a restored source may lack. Not thread-safe. */
final class ControlGuard {
    private final Source source;
    private final KnownPolicy known;

    ControlGuard(Source source, KnownPolicy known) {
        this.source = source;
        this.known = known;
    }

    /** Throws a {@link ConfigurationException} if the installed rules are not those of the latest init, and may send more. */
    void checkRules(Connection connection) throws SQLException {
        requireLatestRules(connection);
        Optional<String> earlier = known.findEarlierRulesText();
        if (earlier.isPresent()) {
            // After a restore and an init, the restored rules would stay active while those of that init are pending.
            Optional<String> active = Sql.queryFirstRow(
                    connection,
                    "SELECT active_rules FROM slicerelay.installation WHERE active_rules <> rules",
                    row -> row.getString(1));
            if (active.isPresent() && maySendMore(active.get(), earlier.get())) {
                Activation.activateInstalledRules(source, connection);
            }
            known.clearEarlierRules();
        }
    }

    private static boolean maySendMore(String rules, String otherRules) {
        return !rules.equals(otherRules) && RulesFile.parse(rules).maySendMoreThan(RulesFile.parse(otherRules));
    }

    private void requireLatestRules(Connection connection) throws SQLException {
        String installed = Installation.readRulesText(connection);
        while (true) {
            known.refreshEntries();
            Optional<String> latest = known.findRulesText();
            if (latest.isEmpty() || !maySendMore(installed, latest.get())) {
                return;
            }
            String earlier = installed;
            installed = Installation.readRulesText(connection);
            // An init may have run since the first read.
            if (installed.equals(earlier)) {
                throw new ConfigurationException(
                        "the source has lost the rules of the latest init, and the earlier ones may send data that those withheld;"
                                + " run \"slicerelay init\" with the rules that should apply");
            }
        }
    }

    /** Returns {@code policy} with the pauses of the log. A later horizon has each of those, so a resume still ends it. */
    DeliveryPolicy addKnownPauses(DeliveryPolicy policy) throws SQLException {
        if (addPauses(policy).equals(policy)) {
            return policy;
        }
        // The policy may have a resume that the relay has yet to read.
        known.refreshEntries();
        return addPauses(policy);
    }

    private DeliveryPolicy addPauses(DeliveryPolicy policy) {
        KnownPolicy.Pauses pauses = known.getPauses();
        Map<String, DeliveryPolicy.OfficePause> offices = new HashMap<>();
        pauses.offices()
                .forEach((officeId, paused) -> offices.put(
                        officeId,
                        (paused ? DeliveryPolicy.ALL_PAUSED : DeliveryPolicy.UNRESTRICTED).getPause(officeId)));
        DeliveryPolicy logged = DeliveryPolicy.fromPauses(pauses.allPaused(), offices);
        boolean addsPause = (logged.allPaused() && !policy.allPaused())
                || Stream.concat(offices.keySet().stream(), policy.offices().keySet().stream())
                        .anyMatch(id -> logged.getPause(id).paused()
                                && !policy.getPause(id).paused());
        return addsPause ? policy.withPausesOf(logged) : policy;
    }
}
