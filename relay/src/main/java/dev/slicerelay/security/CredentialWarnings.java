package dev.slicerelay.security;

import dev.slicerelay.model.Warning;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The states of credentials that need an operator. */
public final class CredentialWarnings {
    private static final int MAX_LISTED_OFFICES = 10;

    private CredentialWarnings() {}

    private record BlockedOffice(
            String id,
            boolean isPaused,
            boolean hasRow,
            @Nullable Long pausedTokenId) {}

    public static List<Warning> listWarnings(TokenSummary tokens) {
        List<BlockedOffice> offices = tokens.listBlockedOffices().stream()
                .flatMap(groups -> findBlockedOffice(groups).stream())
                .toList();
        List<String> messages = offices.size() <= MAX_LISTED_OFFICES
                ? offices.stream().map(CredentialWarnings::describeOffice).toList()
                : List.of(offices.size()
                        + " offices receive nothing, because their rows were replaced or restored; 'slicerelay token list'"
                        + " names them. If each id still belongs to the same branch, run 'slicerelay token reinstate --all'."
                        + " An identity_column in the rules lets them continue through a reload.");
        return messages.stream()
                .map(message -> new Warning(Warning.Kind.TOKENS_SUSPENDED, message))
                .toList();
    }

    /** Returns the office if it has a paused token, or a row and no token which receives rows. */
    private static Optional<BlockedOffice> findBlockedOffice(List<TokenSummary.Group> groups) {
        Optional<Long> firstPausedId = groups.stream()
                .filter(group -> group.pausedCount() > 0)
                .map(TokenSummary.Group::firstPausedId)
                .min(Comparator.naturalOrder());
        boolean isBlocked = groups.stream().allMatch(TokenSummary.Group::isBlocked);
        boolean hasRow = groups.getFirst().officeExists();
        return Optional.of(new BlockedOffice(
                        groups.getFirst().officeId(),
                        firstPausedId.isPresent(),
                        hasRow,
                        isBlocked ? null : firstPausedId.orElse(null)))
                .filter(office -> office.isPaused || (isBlocked && hasRow));
    }

    private static String describeOffice(BlockedOffice office) {
        String reinstatement = "'slicerelay token reinstate --office " + office.id() + "'";
        String suspension = "'slicerelay token suspend --office " + office.id() + "'";
        if (office.pausedTokenId() != null) {
            return "Token " + office.pausedTokenId() + " of office " + office.id()
                    + " is paused, because it was created for another version of the office's row. If it belongs to the present"
                    + " branch, run 'slicerelay token reinstate --id " + office.pausedTokenId() + "'. If not, run "
                    + suspension + " to empty its office, or revoke it.";
        }
        if (!office.isPaused()) {
            return "Office " + office.id() + " has a row, but its tokens are suspended. Create a new token, or run "
                    + reinstatement + " if it is the same branch.";
        }
        return office.hasRow()
                ? "The row of office " + office.id()
                        + " was replaced by a different one, or a restore has changed it, so the office keeps its rows and receives"
                        + " nothing. If it is the same branch, run " + reinstatement + ". If not, run " + suspension
                        + " to empty the office, and create a token for the new branch."
                : "The row of office " + office.id()
                        + " was renumbered or replaced, so the office keeps its rows and receives"
                        + " nothing. Give it a token for its new id, or run " + suspension + " to empty it.";
    }
}
