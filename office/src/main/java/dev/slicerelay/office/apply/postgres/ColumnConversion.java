package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Retypes several columns together, through their text, and keeps their foreign keys, views, policies, triggers and checks. */
final class ColumnConversion {
    /** A reference to a target's temporary name in the definition of a dependent object, with its optional qualifier. */
    private static final Pattern REFERENCE =
            Pattern.compile("((?:(?:\"[^\"]*\")+|\\w+)\\.)?_slicerelay_converted_(\\d+)");

    /** The old types to which a cast keeps every value. Any other cast could round the values that an object reads. */
    private static final Pattern LOSSLESS_TYPE = Pattern.compile("(text|character varying(\\(\\d+\\))?)(\\[])?");

    private static final List<String> DEPENDENT_QUERIES = List.of(
            "postgres/column-policies",
            "postgres/column-views",
            "postgres/column-triggers",
            "postgres/column-expressions");

    private final Dialect dialect;
    private final TableRewrite rewrite;
    private final List<Target> targets;

    record Target(TableName table, String column, String fromType, String toType) {}

    ColumnConversion(Dialect dialect, List<Target> targets) {
        this.dialect = dialect;
        this.targets = targets;
        rewrite = new TableRewrite(dialect);
    }

    /** Runs {@code action}, which must call {@link #retypeColumns}, without the dependent objects. */
    void runWithoutDependents(SqlAction action) throws SQLException {
        lockTables();

        List<String> foreignKeys = new ArrayList<>();
        for (int index = 0; index < targets.size(); index++) {
            Target target = targets.get(index);
            foreignKeys.addAll(rewrite.dropObjects("postgres/column-foreign-keys", target.table(), target.column()));
            dialect.getSchemaStatements().renameColumn(target.table(), target.column(), getTemporaryName(index));
        }
        List<String> dependents = new ArrayList<>();
        for (int index = 0; index < targets.size(); index++) {
            for (String resource : DEPENDENT_QUERIES) {
                dependents.addAll(
                        rewrite.dropObjects(resource, targets.get(index).table(), getTemporaryName(index)));
            }
        }
        for (int index = 0; index < targets.size(); index++) {
            Target target = targets.get(index);
            dialect.getSchemaStatements().renameColumn(target.table(), getTemporaryName(index), target.column());
        }

        action.run();

        for (String sql : foreignKeys) {
            dialect.getSession().executeSql(sql);
        }
        restoreDependents(dependents.reversed());
    }

    void retypeColumns() throws SQLException {
        for (Target target : targets) {
            rewrite.retypeColumn(
                    target.table(),
                    target.column(),
                    target.toType(),
                    PostgresConversions.formatConversion(target.column(), target.toType()));
        }
    }

    private void lockTables() throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        Set<TableName> tables = new LinkedHashSet<>();
        for (Target target : targets) {
            tables.add(target.table());
            catalog.getForeignKeysFrom(target.table()).forEach(key -> tables.add(key.parent()));
            catalog.getForeignKeysTo(target.table()).forEach(key -> tables.add(key.child()));
        }
        dialect.getSchemaStatements().lockTables(tables);
    }

    /** An object that applies a text operator to a column needs a cast to the old type, and so do the views that it reads. */
    private void restoreDependents(List<String> definitions) throws SQLException {
        SQLException error = dialect.getTransactions().runInSavepoint(() -> {
            for (String sql : definitions) {
                restoreDependent(sql, false);
            }
        });
        if (error == null) {
            return;
        }

        for (String sql : definitions) {
            // A list of columns, as in UPDATE OF, allows no cast.
            if (dialect.getTransactions().runInSavepoint(() -> restoreDependent(sql, true)) != null) {
                restoreDependent(sql, false);
            }
        }
    }

    private void restoreDependent(String sql, boolean castsToOldType) throws SQLException {
        dialect.getSession().executeSql(REFERENCE.matcher(sql).replaceAll(match -> {
            Target target = targets.get(Integer.parseInt(match.group(2)));
            String reference = Objects.toString(match.group(1), "") + SqlText.quoteName(target.column());
            return Matcher.quoteReplacement(
                    castsToOldType && LOSSLESS_TYPE.matcher(target.fromType()).matches()
                            ? "(" + reference + "::text::"
                                    + target.fromType().replaceFirst("(?<=varying)\\(\\d+\\)", "") + ")"
                            : reference);
        }));
    }

    private static String getTemporaryName(int index) {
        return SqlText.OWN_PREFIX + "converted_" + index;
    }
}
