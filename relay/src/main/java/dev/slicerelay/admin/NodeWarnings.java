package dev.slicerelay.admin;

import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The warnings in the reports of relays and offices. One that several nodes report is listed once. */
final class NodeWarnings {
    private static final Warning NEEDS_UPGRADE = new Warning(
            Warning.Kind.OFFICE_NEEDS_UPGRADE,
            "The office program that last connected is too old for the relays. It keeps its rows, and receives changes again once it is upgraded.");

    /** Each office's own status has its warnings too. */
    private static final int MAX_NAMED_OFFICE_COUNT = 100;

    private NodeWarnings() {}

    static List<Warning> listWarnings(List<PublishedState.RelayRow> relays, List<PublishedState.OfficeRow> offices) {
        Map<Warning, List<String>> officeIds = new LinkedHashMap<>();
        for (PublishedState.OfficeRow office : offices) {
            for (Warning warning : listWarnings(office)) {
                officeIds
                        .computeIfAbsent(warning, _ -> new ArrayList<>())
                        .add(DeviceId.parseKey(office.id()).toString());
            }
        }
        return Stream.concat(
                        relays.stream()
                                .flatMap(relay -> relay.report().warnings().stream()
                                        .filter(warning -> relay.up() || warning.kind() == Warning.Kind.STORE_TOO_LARGE)
                                        .map(warning -> relay.report().edge() == null
                                                ? warning
                                                : warning.withReporter("Edge " + relay.address())))
                                .distinct(),
                        officeIds.entrySet().stream().map(entry -> prependOffices(entry.getKey(), entry.getValue())))
                .toList();
    }

    static List<Warning> listWarnings(PublishedState.OfficeRow office) {
        if (!office.hasToken()) {
            return List.of();
        }
        return office.report().protocolVersion() < Message.MIN_VERSION
                ? List.of(NEEDS_UPGRADE)
                : office.report().warnings();
    }

    private static Warning prependOffices(Warning warning, List<String> officeIds) {
        int listedCount = Math.min(officeIds.size(), MAX_NAMED_OFFICE_COUNT);
        return warning.withReporter((officeIds.size() == 1 ? "Office " : "Offices ")
                + String.join(", ", officeIds.subList(0, listedCount))
                + (listedCount == officeIds.size() ? "" : " and " + (officeIds.size() - listedCount) + " more"));
    }
}
