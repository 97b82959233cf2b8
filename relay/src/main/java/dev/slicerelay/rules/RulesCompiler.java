package dev.slicerelay.rules;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.rules.RulesFile.RuleEntry;
import dev.slicerelay.rules.SourceTable.Reference;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Compiles a rules file against the catalog in the snapshot of a connection with the session settings of {@link
 * dev.slicerelay.source.Source}. Rules that do not fit the catalog fail with a {@link
 * dev.slicerelay.model.ConfigurationException}, after which the caller must roll back its transaction.
 */
public final class RulesCompiler {
    /** The SQLSTATE classes of invalid data, violated domain constraints, unknown schemas and syntax errors. */
    private static final String INVALID_PREDICATE_STATES = "(22|23|3F|42)...";

    private static final String UNDEFINED_OBJECT_STATE = "42704";

    private final Connection connection;
    private final RulesFile file;
    private final Bindings previous;
    private final Bindings current;
    private final Identities identities;
    private final FollowedKeys followedKeys;
    private final NameResolver resolver;
    private final ExcludedColumns excluded;
    private final Map<Long, Integer> ruleLines = new HashMap<>();
    private final SchemaBuilder builder;
    private final SourceTable offices;
    private final SourceColumn officeId;
    /** What determines the slices besides the schema. Sorted, so that the order of the rules does not matter. */
    private final Set<String> signatures = new TreeSet<>();

    private RulesCompiler(
            Connection connection,
            RulesFile file,
            @Nullable String bindings,
            boolean followsBindings,
            boolean retainsKeys)
            throws SQLException {
        this.connection = connection;
        this.file = file;
        previous = Bindings.parseJson(bindings);
        if (followsBindings && previous.approvedTableIds().isEmpty()) {
            throw new ConfigurationException(
                    "an earlier release installed the rules; run: slicerelay init --source URL --rules FILE");
        }
        identities = new Identities(CatalogReader.readCatalog(connection), previous);
        current = Bindings.createEmpty(
                identities.getCatalog().id(),
                followsBindings ? previous.moneyFractionDigits() : SourceCurrency.readFractionDigits(connection));
        resolver = new NameResolver(identities.getCatalog(), previous, current, followsBindings);
        offices = resolver.resolveTable(file.getOfficesTable());
        for (RuleEntry entry : file.getEntries()) {
            ruleLines.putIfAbsent(resolver.resolveTable(entry.table()).id(), entry.line());
        }
        ExclusionResolver exclusions = new ExclusionResolver(resolver, identities);
        excluded = exclusions.resolveExclusions(file.getExclusions());
        ruleLines.forEach((id, line) ->
                excluded.requireTableIncluded(identities.getCatalog().getTable(id), line));
        followedKeys = new FollowedKeys(
                identities,
                excluded,
                id -> !followsBindings
                        || ruleLines.containsKey(id)
                        || previous.approvedTableIds().contains(id));
        if (followsBindings) {
            followedKeys.requireCounterparts(previous.references());
        }
        Catalog catalog = retainsKeys ? followedKeys.retainKeys(previous.references()) : followedKeys.filterCatalog();
        TableValidator validator = new TableValidator(catalog, excluded, ruleLines, current.moneyFractionDigits());
        builder = new SchemaBuilder(catalog, excluded, ruleLines.keySet(), validator, current.moneyFractionDigits());
        exclusions.requireRenamedColumnsExcluded(table -> builder.getTableIndex(table) >= 0);
        officeId = validator.getOfficeIdColumn(offices, file.getOfficesTable().line());
    }

    /** Compiles installed rules. Names follow the {@link Identities} in {@code bindings}. */
    public static Compilation compile(Connection connection, RulesFile file, String bindings) throws SQLException {
        return new RulesCompiler(connection, file, bindings, true, false).compileFile();
    }

    /** As {@link #compile}, but with the foreign keys of {@code bindings}, whichever the catalog has gained or lost since. */
    public static Compilation compileRetained(Connection connection, RulesFile file, String bindings)
            throws SQLException {
        return new RulesCompiler(connection, file, bindings, true, true).compileFile();
    }

    /**
     * Compiles rules that are about to be installed, whose names must be current. {@code previousBindings}, those of the
     * installed rules, reveal a stale name of an excluded column.
     */
    public static Compilation rebind(Connection connection, RulesFile file, @Nullable String previousBindings)
            throws SQLException {
        return new RulesCompiler(connection, file, previousBindings, false, false).compileFile();
    }

    private Compilation compileFile() throws SQLException {
        Schema schema = builder.buildSchema(offices, officeId);
        List<Rule> rules = new ArrayList<>();
        for (RuleEntry entry : file.getEntries()) {
            rules.add(compileRule(entry));
        }
        boolean replicated = builder.getTableIndex(offices) >= 0;
        int officesTable =
                replicated ? builder.getTableIndex(offices) : schema.tables().size() - 1;
        signatures.add("offices " + officesTable + " " + replicated);
        Definition definition = new Definition(computeId(schema), schema, officesTable, replicated, rules);
        definition
                .getOfficeSchema()
                .tables()
                .forEach(table -> current.deliveredTables().add(DeliveredTable.fromTable(table)));
        file.getRemovalLimits().forEach(limit -> limit.bindTable(resolver, current));
        recordSchema(schema);
        return new Compilation(
                definition,
                current.formatJson(),
                schema.tables().stream()
                        .map(table -> identities.getIdentity(table.id()))
                        .toList(),
                current.identities().stream()
                        .flatMap(identity -> identity.listVacantNames().stream())
                        .map(TableIdentity.QualifiedName::name)
                        .toList(),
                followedKeys.listTablesAwaitingInit(builder.getTableIds()),
                excluded.getTableIds());
    }

    private void recordSchema(Schema schema) {
        current.approvedTableIds().addAll(builder.getTableIds());
        if (resolver.followsBindings()) {
            current.approvedTableIds().addAll(previous.approvedTableIds());
        }
        current.references().addAll(builder.getReferences());
        for (Table table : schema.tables()) {
            current.keys()
                    .put(
                            table.id(),
                            table.getColumns(table.keyColumns()).stream()
                                    .map(Column::id)
                                    .toList());
        }
        Set<Long> tableIds = new TreeSet<>(current.approvedTableIds());
        current.tables().values().forEach(table -> tableIds.add(table.id()));
        for (long tableId : tableIds) {
            TableIdentity identity = identities.getIdentity(tableId);
            current.identities().add(resolver.followsBindings() ? identity : identity.withoutFormerNames());
        }
    }

    private Rule compileRule(RuleEntry entry) throws SQLException {
        SourceTable table = resolver.resolveTable(entry.table());
        int argument = switch (entry.selector()) {
            case ALL_OFFICES -> 0;
            case OFFICE_COLUMN -> resolveOfficeColumn(entry, table);
            case CHILD_OF -> resolveForeignKey(entry, entry.table(), entry.argument());
            case PARENT_OF -> resolveForeignKey(entry, entry.argument(), entry.table());
        };
        Rule.Selector selector = switch (entry.selector()) {
            case ALL_OFFICES -> new Rule.AllOffices();
            case OFFICE_COLUMN -> new Rule.OfficeColumn(argument);
            case CHILD_OF -> new Rule.ChildOf(argument);
            case PARENT_OF -> new Rule.ParentOf(argument);
        };
        Rule.Filter filter = entry.where() == null ? null : compileFilter(entry, table, entry.where());
        signatures.add(table.id() + " " + entry.selector().getKey() + " " + argument
                + (filter == null ? "" : " " + filter.signature()));
        return new Rule(builder.getTableIndex(table), selector, filter, entry.line());
    }

    private Rule.Filter compileFilter(RuleEntry entry, SourceTable table, RulesFile.Where where) throws SQLException {
        String context = "in the where predicate of table " + table.getDisplayName() + ": ";
        List<String> operands = new ArrayList<>();
        int ruleIndex = file.getEntries().indexOf(entry);
        List<BoundLabel> labels =
                resolver.followsBindings() ? previous.labels().getOrDefault(ruleIndex, List.of()) : List.of();
        String sql = BoundLabel.renameLabels(connection, where.sql(), labels, identities.isRestored());
        PredicateParser parser = new PredicateParser(sql, name -> {
            SourceColumn column = resolveIncludedColumn(entry, table, new Name(name, where.line()));
            operands.add(column.id() + " " + builder.buildColumn(table, column).sqlType());
            return new Expression.ColumnReference(
                    column.withReplicated(builder.buildColumn(table, column)),
                    builder.getColumnIndex(table, column.id()));
        });
        try {
            PredicateCompiler compiler = new PredicateCompiler(connection);
            Predicate<Row> predicate = compiler.compilePredicate(parser.parsePredicate());
            current.labels().put(ruleIndex, compiler.getLabels());
            if (!resolver.followsBindings()) {
                // PostgreSQL must accept the predicate too. This locks the table, so relays do not repeat it.
                String probe = "SELECT FROM " + Statements.quoteIdentifier(table.namespace()) + "."
                        + Statements.quoteIdentifier(table.name()) + " WHERE " + parser.formatSql()
                        + " LIMIT 0";
                // The lock ends in the same round trip, so that a paused client cannot block DDL.
                Sql.executeScript(
                        connection,
                        connection.getAutoCommit()
                                ? probe
                                : "SAVEPOINT probe;" + probe + "; ROLLBACK TO probe; RELEASE probe");
            }
            return new Rule.Filter(
                    parser.formatSql(), parser.formatSql() + operands + compiler.getEnumOrders(), predicate);
        } catch (PredicateException e) {
            throw new RulesException(where.line(), context + e.getMessage() + resolver.getRerunHint(), e);
        } catch (PSQLException e) {
            ServerErrorMessage error = e.getServerErrorMessage();
            if (error == null || !String.valueOf(error.getSQLState()).matches(INVALID_PREDICATE_STATES)) {
                throw e;
            }
            String hint = UNDEFINED_OBJECT_STATE.equals(error.getSQLState())
                    ? "; qualify a user-defined type with its schema"
                    : "";
            throw new RulesException(where.line(), context + error.getMessage() + hint + resolver.getRerunHint(), e);
        }
    }

    private int resolveOfficeColumn(RuleEntry entry, SourceTable table) {
        SourceColumn column = resolveIncludedColumn(entry, table, entry.argument());
        KeyCompatibility.findRefusal(column, officeId).ifPresent(refusal -> {
            throw new RulesException(
                    entry.argument().line(),
                    "the office_column of table " + table.getDisplayName() + " cannot be matched with the key of table "
                            + offices.getDisplayName() + ": " + refusal);
        });
        return builder.getColumnIndex(table, column.id());
    }

    private SourceColumn resolveIncludedColumn(RuleEntry entry, SourceTable table, Name name) {
        SourceColumn column = resolver.resolveColumn(entry.table(), name);
        excluded.requireIncluded(table, List.of(column.id()), "the rule on line " + entry.line());
        return column;
    }

    private int resolveForeignKey(RuleEntry entry, Name child, Name parent) {
        Reference key = resolver.resolveForeignKey(child, parent, entry.via(), entry.line());
        SourceTable source = resolver.resolveTable(entry.argument());
        excluded.requireTableIncluded(source, entry.line());
        excluded.requireIncluded(
                resolver.resolveTable(child), key.childColumnIds(), "the rule on line " + entry.line());
        int index = builder.getForeignKeyIndex(key);
        if (index < 0) {
            throw new RulesException(
                    entry.line(),
                    "no rule selects rows of table " + source.getDisplayName()
                            + ", so this rule selects nothing; add a rule for that table");
        }
        return index;
    }

    /** Hashes everything that determines images and slices, which secondary indexes and unique keys do not. */
    private long computeId(Schema schema) {
        List<Table> tables = schema.tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.namespace(),
                        table.name(),
                        table.columns(),
                        table.keyColumns(),
                        List.of(),
                        List.of()))
                .toList();
        ByteWriter output = new ByteWriter();
        output.writeBytes(SchemaCodec.encodeSchema(new Schema(schema.catalogId(), tables, schema.foreignKeys())));
        output.writeList(signatures, output::writeString);

        return Hashing.hashBytes(output.toByteArray());
    }
}
