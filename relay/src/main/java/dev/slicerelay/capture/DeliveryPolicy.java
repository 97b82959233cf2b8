package dev.slicerelay.capture;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Which offices are paused, and which removals pause an office.
 *
 * @param allPaused applies to the offices without an entry in {@code offices}
 * @param maxRemovalPercents the {@code max_removal_percent} of each table that has one, by table id
 * @param droppedKeyParentIds the parent tables of the foreign keys that the active definition follows and the source has dropped
 * @param declarations omitted if empty, because relays of release 0.3.0 refuse the field
 */
// Release 0.3.0 stores these properties.
@JsonIgnoreProperties({"commands", "unvalidatedTableNames"})
public record DeliveryPolicy(
        boolean allPaused,
        Map<String, OfficePause> offices,
        Map<Long, Double> maxRemovalPercents,
        Set<Long> droppedKeyParentIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Declaration> declarations) {
    public static final DeliveryPolicy UNRESTRICTED = new DeliveryPolicy(false, Map.of(), Map.of(), Set.of());
    public static final DeliveryPolicy ALL_PAUSED = new DeliveryPolicy(true, Map.of(), Map.of(), Set.of());

    /** The {@link OfficePause#exemptHorizon} of an office that no removal has paused. */
    static final long NO_HORIZON = -1;

    public DeliveryPolicy {
        // Absent from the states of source schema 4.
        droppedKeyParentIds = requireNonNullElse(droppedKeyParentIds, Set.of());
        declarations = requireNonNullElse(declarations, List.of());
    }

    /** Creates a policy without declarations. */
    public DeliveryPolicy(
            boolean allPaused,
            Map<String, OfficePause> offices,
            Map<Long, Double> maxRemovalPercents,
            Set<Long> droppedKeyParentIds) {
        this(allPaused, offices, maxRemovalPercents, droppedKeyParentIds, List.of());
    }

    /**
     * One office's pause.
     *
     * @param exemptEpoch the epoch of {@code exemptHorizon}, or 0 if source schema 4 stored the pause
     * @param exemptHorizon the office's position when a removal last paused it. A delivery from there is limited only
     *     in what it removes after {@code resumeHorizon}.
     * @param resumeHorizon the first horizon after the {@code resume} that permitted that removal
     * @param resumeTableIds the tables with a limit that offices received at that {@code resume}, so it did not permit their removal
     * @param removal describes the removal that caused the pause, or is empty
     */
    public record OfficePause(
            boolean paused,
            long exemptEpoch,
            long exemptHorizon,
            long resumeHorizon,
            Set<Long> resumeTableIds,
            String removal) {
        public OfficePause {
            // Absent from the states of source schema 4.
            resumeTableIds = requireNonNullElse(resumeTableIds, Set.of());
        }

        /** A restored source issues a horizon's number again, under another epoch. */
        public boolean isExempt(Position position) {
            return exemptHorizon == position.horizon() && (exemptEpoch == 0 || exemptEpoch == position.epoch());
        }

        /** Returns the cause of the pause and how to end it, or an empty string if there is none. */
        public String describePause() {
            if (!paused) {
                return "";
            }
            return removal.isEmpty()
                    ? "paused until 'slicerelay resume'"
                    : removal + "; 'slicerelay resume' permits it";
        }
    }

    /** Returns a policy without removal limits. */
    public static DeliveryPolicy fromPauses(boolean allPaused, Map<String, OfficePause> offices) {
        return new DeliveryPolicy(allPaused, Map.copyOf(offices), Map.of(), Set.of());
    }

    /** Returns this policy, with the offices that {@code other} pauses paused too. */
    public DeliveryPolicy withPausesOf(DeliveryPolicy other) {
        Map<String, OfficePause> pauses = new HashMap<>(offices);
        pauses.putAll(other.offices);
        pauses.replaceAll(
                (officeId, _) -> other.getPause(officeId).paused() ? other.getPause(officeId) : getPause(officeId));
        return new DeliveryPolicy(
                allPaused || other.allPaused,
                Map.copyOf(pauses),
                maxRemovalPercents,
                droppedKeyParentIds,
                declarations);
    }

    public DeliveryPolicy withDroppedKeyParentIds(Set<Long> tableIds) {
        return new DeliveryPolicy(allPaused, offices, maxRemovalPercents, tableIds, declarations);
    }

    public DeliveryPolicy withDeclarations(List<Declaration> next) {
        return new DeliveryPolicy(allPaused, offices, maxRemovalPercents, droppedKeyParentIds, next);
    }

    public Optional<Declaration> findDeclaration(String kind, String subject) {
        return declarations.stream()
                .filter(declaration ->
                        declaration.kind().equals(kind) && declaration.subject().equals(subject))
                .findAny();
    }

    /** {@code key} is a {@link DeviceId#formatKey}. A device without a pause of its own has that of its office. */
    public OfficePause getPause(String key) {
        OfficePause pause = DeviceId.findValue(offices, key);
        return pause == null ? new OfficePause(allPaused, 0, NO_HORIZON, 0, Set.of(), "") : pause;
    }
}
