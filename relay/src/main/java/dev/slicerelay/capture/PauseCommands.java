package dev.slicerelay.capture;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@code pause} or {@code resume} of all offices, and the later ones of single offices.
 *
 * @param scope identifies the installation, in all of its histories
 */
public record PauseCommands(String scope, Set<Command> commands) {
    static final PauseCommands NONE = new PauseCommands("", Set.of());

    /**
     * One command.
     *
     * @param officeId null for all offices
     * @param revision the source's clock at the command, in microseconds, raised above that of every earlier command in its history
     */
    public record Command(@Nullable String officeId, boolean paused, long revision) {}

    /** Returns the latest commands of both, or {@code stored} if it is of another installation. */
    PauseCommands mergeCommands(PauseCommands stored) {
        if (!scope.equals(stored.scope)) {
            return stored;
        }
        Map<@Nullable String, Command> latest = new HashMap<>();
        Stream.concat(commands.stream(), stored.commands.stream())
                .sorted(Comparator.comparingLong(Command::revision))
                .forEach(command -> {
                    if (command.officeId == null) {
                        latest.clear();
                    }
                    latest.put(command.officeId, command);
                });
        return new PauseCommands(scope, Set.copyOf(latest.values()));
    }

    /** Returns the pauses that {@code stored} lacks and has not overridden. */
    List<Command> listLostPauses(PauseCommands stored) {
        return mergeCommands(stored).commands.stream()
                .filter(command -> command.paused && !stored.commands.contains(command))
                .toList();
    }

    /** Returns whether a command after {@code revision} has named {@code officeId}. */
    boolean hasLaterCommand(String officeId, long revision) {
        return commands.stream().anyMatch(command -> officeId.equals(command.officeId) && command.revision > revision);
    }
}
