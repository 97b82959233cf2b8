package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * RAISE(ROLLBACK) ends the transaction, so n refusals would cost n restarts. Until the commit, such triggers are
 * replaced by copies that raise ABORT; no other connection can see the copies.
 */
public final class RollbackTriggers {
    private static final Pattern TRIGGER_ROLLBACK =
            Pattern.compile("(?i)\\b(RAISE\\s*\\(\\s*|(?:INSERT|UPDATE)\\s+OR\\s+)ROLLBACK\\b");

    private final SqlSession session;
    private List<Trigger> triggersToRestore = List.of();

    private record Trigger(String name, String definition) {}

    public RollbackTriggers(SqlSession session) {
        this.session = session;
    }

    public void beginTransaction() {
        triggersToRestore = List.of();
    }

    public void replaceTriggers() throws SQLException {
        List<Trigger> triggers = session.queryList(
                "SELECT name, sql FROM sqlite_schema WHERE type = 'trigger' ORDER BY rowid",
                result -> new Trigger(result.getString(1), result.getString(2)));
        if (triggers.stream()
                .anyMatch(trigger ->
                        TRIGGER_ROLLBACK.matcher(trigger.definition()).find())) {
            recreateTriggers(
                    triggers, definition -> TRIGGER_ROLLBACK.matcher(definition).replaceAll("$1ABORT"));
            triggersToRestore = triggers;
        }
    }

    /** Must precede the commit. */
    public void restoreTriggers() throws SQLException {
        recreateTriggers(triggersToRestore, UnaryOperator.identity());
    }

    /** Recreates every trigger, because the order of creation is the order of firing. */
    private void recreateTriggers(List<Trigger> triggers, UnaryOperator<String> edit) throws SQLException {
        for (Trigger trigger : triggers) {
            session.executeSql("DROP TRIGGER " + SqlText.quoteName(trigger.name()));
            session.executeSql(edit.apply(trigger.definition()));
        }
    }
}
