package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.UserTypes;
import dev.slicerelay.office.apply.postgres.PostgresDeferredTypes.MarkedColumn;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The enums and extension types of one PostgreSQL connection. See journal/office-types.md. Not thread-safe. */
final class PostgresUserTypes implements UserTypes {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresUserTypes.class);
    /** An attempt that waits for a lock blocks readers, so it is not repeated sooner than this. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

    private final Dialect dialect;
    private final PostgresDeferredTypes deferredTypes;
    private final ConversionObstacles obstacles;
    private final List<Warning> warnings = new ArrayList<>();
    private Map<TableName, LocalEnums.LocalEnum> enums = Map.of();
    /** The SQL name of each installed extension type. */
    private Map<ExtensionType, String> extensionTypes = Map.of();

    /** The renames of the prepared migration, by the SQL name of the local enum. */
    private Map<String, LabelRenames> labelRenames = Map.of();
    /** The schema of the last attempt to convert columns. */
    private @Nullable Schema attemptedSchema;

    private @Nullable Long retryNanos;

    private record ExtensionType(@Nullable String extension, String name) {}

    PostgresUserTypes(Dialect dialect) {
        this.dialect = dialect;
        deferredTypes = new PostgresDeferredTypes(dialect);
        obstacles = new ConversionObstacles(dialect);
    }

    @Override
    public PostgresDeferredTypes getDeferredTypes() {
        return deferredTypes;
    }

    static String getElementType(String type) {
        return type.replaceFirst("\\[]$", "");
    }

    /** Returns whether the local type of a column {@code from} accepts the values of {@code to}, after {@link #prepareTypes}. */
    static boolean acceptsValues(UserType from, @Nullable UserType to) {
        return to != null
                && Objects.equals(from.extension(), to.extension())
                && from.formatSuffix().equals(to.formatSuffix())
                && (from.isEnum() || from.name().equals(to.name()));
    }

    String getColumnType(Column column) {
        UserType type = column.userType();
        if (type == null) {
            return column.sqlType();
        }

        Optional<String> name = type.isEnum()
                ? Optional.ofNullable(enums.get(LocalEnums.getSourceName(type))).map(LocalEnums.LocalEnum::sqlName)
                : Optional.ofNullable(extensionTypes.get(new ExtensionType(type.extension(), type.name())));
        return name.map(element -> element + type.formatSuffix()).orElse(column.sqlType());
    }

    /** As {@link #getColumnType}, but an enum is text until its labels are final. */
    String getInstalledType(Column column) {
        return column.hasEnumType() ? column.sqlType() : getColumnType(column);
    }

    @Override
    public void prepareTypes(Schema stored, Schema next) throws SQLException {
        labelRenames = new EnumMigration(dialect, stored, next)
                .prepareEnums(new InPlaceRenames(dialect, stored, next).selectRenames());
        enums = new LocalEnums(dialect).readEnums();
        extensionTypes = readExtensionTypes();
        attemptedSchema = null;
        dialect.getTransactions().commitTransaction();
    }

    @Override
    public void renameLabels(BoundSchema schema) throws SQLException {
        if (labelRenames.isEmpty()) {
            return;
        }
        for (Map.Entry<String, LabelRenames> entry : labelRenames.entrySet()) {
            for (Map.Entry<String, String> step : listRenameSteps(entry.getValue())) {
                dialect.getSession()
                        .executeSql("ALTER TYPE " + entry.getKey() + " RENAME VALUE " + quoteLabel(step.getKey())
                                + " TO " + quoteLabel(step.getValue()));
            }
        }
        SavedLabels savedLabels = new SavedLabels(dialect, labelRenames);
        for (Table table : schema.getSchema().tables()) {
            savedLabels.renameEntries(table, schema.getCatalog().getTable(dialect.getTableName(table)));
        }
    }

    /** Returns successive renames through temporary texts, since labels may have swapped theirs. */
    private static List<Map.Entry<String, String>> listRenameSteps(LabelRenames renames) {
        List<Map.Entry<String, String>> steps = new ArrayList<>();
        renames.newTexts().forEach((oldText, text) -> {
            String temporary = SqlText.OWN_PREFIX + "renamed_" + steps.size();
            steps.addFirst(Map.entry(oldText, temporary));
            steps.addLast(Map.entry(temporary, text));
        });
        return steps;
    }

    @Override
    public boolean hasRenamedLabels(String localType) {
        return labelRenames.containsKey(getElementType(localType));
    }

    @Override
    public BinaryOperator<String> predictRenames(Schema stored, Schema next) throws SQLException {
        Map<String, LabelRenames> renamesByType = new InPlaceRenames(dialect, stored, next).selectRenames();
        return (name, localType) -> {
            LabelRenames renames = renamesByType.get(getElementType(localType));
            if (renames == null) {
                return SqlText.quoteName(name);
            }
            boolean isArray = localType.endsWith("[]");
            String array =
                    isArray ? SqlText.quoteName(name) + "::text[]" : "ARRAY[" + SqlText.quoteName(name) + "::text]";
            for (Map.Entry<String, String> step : listRenameSteps(renames)) {
                array = "array_replace(" + array + ", " + quoteLabel(step.getKey()) + ", " + quoteLabel(step.getValue())
                        + ")";
            }
            return isArray ? array : "(" + array + ")[1]";
        };
    }

    /** Returns the constant that is the initial value of {@code column} once {@link #renameLabels} has run. */
    String formatInitialValue(Column column) {
        String type = getColumnType(column);
        String text = labelRenames
                .getOrDefault(getElementType(type), LabelRenames.NONE)
                .invertRenames()
                .convertValue(Objects.requireNonNull(column.initialValue()), type.endsWith("[]"));
        return "CAST(" + quoteLabel(text) + " AS " + type + ")";
    }

    private String quoteLabel(String label) {
        return dialect.getLocalValueSyntax().quoteLiteral(label);
    }

    @Override
    public boolean convertColumns(Schema schema) throws SQLException {
        Map<ExtensionType, String> previousTypes = extensionTypes;
        extensionTypes = readExtensionTypes();
        if (schema.equals(attemptedSchema)
                && extensionTypes.equals(previousTypes)
                && (retryNanos == null
                        ? warnings.isEmpty() || !obstacles.pollChange()
                        : System.nanoTime() - retryNanos < 0)) {
            return false;
        }

        retryNanos = null;
        warnings.clear();
        enums = new LocalEnums(dialect).readEnums();
        List<MarkedColumn> markedColumns = deferredTypes.listMarkedColumns(schema);
        if (enums.isEmpty() && extensionTypes.isEmpty() && markedColumns.isEmpty()) {
            attemptedSchema = schema;
            return false;
        }

        convertMarkedColumns(markedColumns);
        for (List<ColumnConversion.Target> group : groupTargets(schema)) {
            convertGroup(group, true);
        }
        replaceOutdatedEnums(schema);
        enums = new LocalEnums(dialect).readEnums();
        if (!warnings.isEmpty()) {
            obstacles.recordVersions();
        }
        attemptedSchema = schema;
        return true;
    }

    /** A column with an outdated value gets a type that also holds the source's values, so that the parked rows can replace it. */
    private void convertMarkedColumns(List<MarkedColumn> columns) throws SQLException {
        List<ColumnConversion.Target> finalTargets = new ArrayList<>();
        List<ColumnConversion.Target> widerTargets = new ArrayList<>();
        for (MarkedColumn marked : columns) {
            PostgresConversions conversions = new PostgresConversions(dialect);
            String rowSource = dialect.readRowSource(marked.table());
            String installedType = getInstalledType(marked.column());
            String type = marked.column().userType() != null
                            && conversions.canConvert(rowSource, marked.column().name(), installedType)
                    ? installedType
                    : marked.column().sqlType();
            if (conversions.canConvert(rowSource, marked.column().name(), type)
                    && !conversions.roundsValue(rowSource, marked.column().name(), type)) {
                finalTargets.add(marked.createTarget(type));
                continue;
            }
            addWarning(
                    describeTarget(marked.createTarget(type)),
                    "a parked, held or retained row has a value without an equivalent");
            String commonType = PostgresConversions.selectCommonType(marked.localType(), type);
            if (!commonType.equals(marked.localType())) {
                widerTargets.add(marked.createTarget(commonType));
            }
        }
        // The scans' table locks could deadlock with those of the conversion.
        dialect.getTransactions().rollbackTransaction();
        convertGroup(finalTargets, true);
        convertGroup(widerTargets, false);
    }

    @Override
    public List<Warning> listWarnings() {
        return warnings;
    }

    private Map<ExtensionType, String> readExtensionTypes() throws SQLException {
        return dialect
                .getSession()
                .queryList(
                        SqlText.loadResource("postgres/extension-types"),
                        result -> Map.entry(
                                new ExtensionType(result.getString(1), result.getString(2)), result.getString(3)))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns the columns that lack their type, grouped by it. A column keeps any type that the user has chosen. */
    private Collection<List<ColumnConversion.Target>> groupTargets(Schema schema) throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        Set<String> enumNames =
                enums.values().stream().map(LocalEnums.LocalEnum::sqlName).collect(Collectors.toSet());
        Map<String, List<ColumnConversion.Target>> groups = new LinkedHashMap<>();
        for (Table table : schema.tables()) {
            LocalTable local = catalog.findTable(dialect.getTableName(table));
            if (local == null || !local.managed()) {
                continue;
            }
            for (Column column : table.columns()) {
                String toType = getColumnType(column);
                String fromType = local.findColumn(column.name())
                        .map(LocalTable.LocalColumn::type)
                        .orElse(toType);
                if (column.userType() != null
                        && !fromType.equals(toType)
                        && (fromType.equals(column.sqlType()) || enumNames.contains(getElementType(fromType)))) {
                    groups.computeIfAbsent(toType, _ -> new ArrayList<>())
                            .add(new ColumnConversion.Target(local.name(), column.name(), fromType, toType));
                }
            }
        }
        return groups.values();
    }

    /** Both ends of a foreign key must change together. If the group fails, one column must not hold back the others. */
    private void convertGroup(List<ColumnConversion.Target> targets, boolean isFinalType) throws SQLException {
        if (targets.isEmpty()) {
            return;
        }
        ColumnConversion conversion = new ColumnConversion(
                dialect,
                targets.stream()
                        .filter(target -> !target.fromType().equals(target.toType()))
                        .toList());
        String failure = tryTransaction(() -> {
            InheritanceChildren children = new InheritanceChildren(dialect);
            children.detachChildren(targets.stream()
                    .map(ColumnConversion.Target::table)
                    .distinct()
                    .toList());
            conversion.runWithoutDependents(conversion::retypeColumns);
            for (ColumnConversion.Target target : isFinalType ? targets : List.<ColumnConversion.Target>of()) {
                deferredTypes.unmarkColumn(target.table(), target.column());
            }
            children.attachChildren();
        });
        if (failure == null) {
            return;
        }

        Collection<List<ColumnConversion.Target>> parts = targets.stream()
                .collect(
                        Collectors.groupingBy(ColumnConversion.Target::toType, LinkedHashMap::new, Collectors.toList()))
                .values();
        for (List<ColumnConversion.Target> part :
                parts.size() > 1 ? parts : targets.stream().map(List::of).toList()) {
            if (targets.size() > 1 && retryNanos == null) {
                convertGroup(part, isFinalType);
            } else {
                part.forEach(target -> addWarning(describeTarget(target), failure));
            }
        }
    }

    private static String describeTarget(ColumnConversion.Target target) {
        return "Column " + target.column() + " of table " + target.table() + " has type " + target.fromType()
                + " instead of " + target.toType();
    }

    /** PostgreSQL cannot remove or reorder labels. An adopted enum may have additional ones. */
    private void replaceOutdatedEnums(Schema schema) throws SQLException {
        LocalEnums registry = new LocalEnums(dialect);
        Map<TableName, UserType> sourceEnums = LocalEnums.listSourceEnums(schema);
        for (LocalEnums.LocalEnum local : enums.values()) {
            UserType type = sourceEnums.get(local.sourceName());
            if (type == null && !local.adopted()) {
                registry.dropIfUnused(local);
                dialect.getTransactions().commitTransaction();
            } else if (type != null && !hasLabels(local, type.getLabelTexts())) {
                ColumnConversion conversion = new ColumnConversion(
                        dialect,
                        dialect.getSession()
                                .queryList(
                                        SqlText.loadResource("postgres/type-columns"),
                                        result -> new ColumnConversion.Target(
                                                new TableName(result.getString(1), result.getString(2)),
                                                result.getString(3),
                                                result.getString(4),
                                                result.getString(4)),
                                        local.sqlName()));
                String failure = tryTransaction(() -> conversion.runWithoutDependents(
                        () -> registry.replaceEnum(local, type, conversion::retypeColumns)));
                if (failure != null) {
                    addWarning(
                            "Enum " + local.name() + " has other labels or another order than at the source", failure);
                }
            }
        }
    }

    private static boolean hasLabels(LocalEnums.LocalEnum local, List<String> labels) {
        return local.labels().stream()
                .filter(label -> !local.adopted() || labels.contains(label))
                .toList()
                .equals(labels);
    }

    /** Commits {@code rewrite} and returns null, or rolls it back and returns the cause. */
    private @Nullable String tryTransaction(SqlAction rewrite) throws SQLException {
        if (retryNanos != null) {
            return "an earlier conversion waits for a local transaction";
        }

        boolean hasStarted = false;
        try {
            new TableRewrite(dialect).awaitOlderSnapshots();
            hasStarted = true;
            rewrite.run();
            dialect.getTransactions().commitTransaction();
            return null;
        } catch (SQLException e) {
            dialect.getTransactions().rollbackTransaction();
            if (!hasStarted || (e.getSQLState() != null && dialect.classifyError(e) == Dialect.ErrorClass.TRANSIENT)) {
                retryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
            }
            return dialect.describeError(e);
        }
    }

    /** {@code cause} may quote a value, so only the log has it. */
    private void addWarning(String problem, String cause) {
        LOG.warn("{}: {}", problem, cause);
        if (warnings.isEmpty()) {
            warnings.add(new Warning(
                    Warning.Kind.TYPE_NOT_CONVERTED,
                    problem + ". "
                            + (retryNanos == null
                                    ? "The office's log names each such type and the cause. The office retries once that is removed."
                                    : "The office will retry, and needs long local transactions to end.")));
        }
    }
}
