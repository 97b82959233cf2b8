package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.DeliveredTable;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.rules.catalog.Catalog;
import dev.slicerelay.rules.catalog.CatalogReader;
import dev.slicerelay.rules.catalog.KeyCompatibility;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceCurrency;
import dev.slicerelay.rules.catalog.SourceTable;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.rules.compile.Identities.TableColumn;
import dev.slicerelay.rules.syntax.CaptureMode;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.Refusals;
import dev.slicerelay.rules.syntax.RemovalLimit;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.rules.syntax.RulesFile.RuleEntry;
import dev.slicerelay.rules.syntax.RulesFile.SelectorEntry;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a rules file against the catalog in the snapshot of a connection with the session settings of {@link
 * dev.slicerelay.source.Source}. Rules that do not fit the catalog fail with a {@link
 * dev.slicerelay.model.ConfigurationException} that lists every refusal, after which the caller must roll back its transaction.
 */
public final class RulesCompiler {

    private final Connection connection;
    private final RulesFile file;
    private final Bindings previous;
    private final Bindings current;
    private final Identities identities;
    private final FollowedKeys followedKeys;
    private final NameResolver resolver;
    private final ExclusionResolver exclusions;
    private final ExcludedColumns excluded;
    private final ColumnApprovals approvals;
    private final Map<Long, Integer> ruleLines = new HashMap<>();
    private final SchemaBuilder builder;
    private final DeclaredReferences declared;
    private final WhereCompiler whereCompiler;
    private final WriteBinder writes;
    private final Map<Reference, ForeignKey.Where> wheres = new HashMap<>();
    private final Set<Long> statementRelationIds = new HashSet<>();
    private final Refusals refusals = new Refusals();
    /** The rules whose tables exist. */
    private final List<RuleEntry> entries = new ArrayList<>();
    /** Null after a refusal. */
    private final @Nullable TableColumn officeId;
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
        identities = new Identities(
                CatalogReader.readCatalog(
                        connection, previous.createCatalogScope().addRules(file)),
                previous);
        current = createBindings(followsBindings);
        resolver = new NameResolver(identities.getCatalog(), previous, current, followsBindings);
        whereCompiler =
                new WhereCompiler(connection, resolver, new InstalledLabels(connection, previous, identities), current);
        Optional<SourceTable> offices = refusals.tryStep(() -> resolver.resolveTable(file.getOfficesTable()));
        file.getEntries().forEach(entry -> refusals.runStep(() -> addEntry(entry)));
        writes = new WriteBinder(file, resolver, identities.getCatalog(), refusals);
        writes.findReceipts().ifPresent(table -> ruleLines.put(table.id(), 0));
        approvals = new ColumnApprovals(identities, previous, current, followsBindings);
        exclusions = new ExclusionResolver(resolver, identities, previous, approvals);
        excluded = exclusions.resolveExclusions(file.getExclusions(), refusals);
        ruleLines.forEach((id, line) -> refusals.runStep(
                () -> excluded.requireTableIncluded(identities.getCatalog().getTable(id), line)));
        declared = new DeclaredReferences(resolver, identities, previous);
        declared.resolveEntries(
                file.getReferences(),
                id -> isApproved(id) || writes.findTable(id).isPresent(),
                refusals);
        followedKeys = new FollowedKeys(identities, declared, excluded, this::isApproved);
        approvals.requireMissingColumnsUnambiguous(excluded, resolver, refusals);
        approvals.withholdNewColumns(excluded);
        if (followsBindings) {
            refusals.requireNone();
            followedKeys.requireCounterparts(previous.references());
            followedKeys.withholdNewReferences(previous, file.getOfficesTable().line());
        }
        Catalog catalog = retainsKeys ? followedKeys.retainKeys(previous.references()) : followedKeys.filterCatalog();
        TableValidator validator = new TableValidator(
                catalog,
                excluded,
                ruleLines,
                current.moneyFractionDigits(),
                key -> declared.getEntries(key).getFirst().line(),
                refusals);
        builder = new SchemaBuilder(
                catalog,
                excluded,
                ruleLines.keySet(),
                offices.map(SourceTable::id).orElse(0L),
                validator,
                current.moneyFractionDigits());
        refusals.runStep(() -> exclusions.requireRenamedColumnsExcluded(table -> builder.getTableIndex(table) >= 0));
        if (followsBindings) {
            builder.getTableIds().stream().filter(previous::hasSourceKey).forEach(validator::requireKey);
        }
        officeId = offices.flatMap(table -> findOfficeId(table, validator)).orElse(null);
    }

    private void addEntry(RuleEntry entry) {
        ruleLines.putIfAbsent(resolver.resolveTable(entry.table()).id(), entry.line());
        entries.add(entry);
    }

    private Optional<TableColumn> findOfficeId(SourceTable offices, TableValidator validator) {
        int line = file.getOfficesTable().line();
        return refusals.tryStep(() -> new TableColumn(offices, validator.getOfficeIdColumn(offices, line)));
    }

    private Bindings createBindings(boolean followsBindings) throws SQLException {
        Bindings empty = Bindings.createEmpty(identities.getCatalog().id(), 0);
        if (followsBindings) {
            if (identities.getCatalog().id() == previous.catalogId()) {
                empty.functionIds().putAll(previous.functionIds());
            }
            return empty.withVersionOf(previous)
                    .withCurrency(previous.moneyFractionDigits(), previous.currencyOrigin());
        }
        SourceCurrency.SessionDefault currency = SourceCurrency.readSessionDefault(connection);
        return empty.withCurrency(currency.fractionDigits(), currency.origin());
    }

    /** Returns whether offices may receive the table with {@code tableId}. */
    private boolean isApproved(long tableId) {
        return !resolver.followsBindings()
                || ruleLines.containsKey(tableId)
                || previous.approvedTableIds().contains(tableId);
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
        List<Rule> rules = new ArrayList<>();
        for (RuleEntry entry : entries) {
            if (resolver.resolveTable(entry.table()).refusal() == null) {
                compileRule(entry).ifPresent(rules::add);
            }
        }
        writes.createReceiptRule(builder).ifPresent(rules::add);
        for (Reference key : declared.listDeclaredKeys()) {
            compileReferenceWhere(key).ifPresent(where -> wheres.put(key, where));
        }
        file.getRemovalLimits().forEach(limit -> refusals.runStep(() -> bindRemovalLimit(limit, builder)));
        file.getCaptureModes().forEach(mode -> refusals.runStep(() -> bindCaptureMode(mode)));
        exclusions.requireOmittedColumnsExcluded(refusals);
        refusals.requireNone();
        resolver.keepUnresolvedBindings();
        SourceTable offices = requireNonNull(officeId).table();
        OfficeIdGuard guard = new OfficeIdGuard(
                connection, identities, officeId, file.getOfficesTable().line());
        Name region = file.getRegionColumn();
        Bindings.BoundOfficeId boundId = guard.bindOfficeId(
                previous.officeId(),
                !resolver.followsBindings(),
                resolveIdentityColumn(),
                region == null
                        ? null
                        : guard.checkRegionColumn(resolver.resolveColumn(file.getOfficesTable(), region)));
        Schema schema = builder.buildSchema(offices, officeId.column(), wheres);
        Definition definition =
                createDefinition(writes.describeWritableTables(schema, builder, rules, excluded), offices, rules);
        if (!resolver.followsBindings() && file.hasWrites()) {
            var _ = compileWriteRules(definition);
            refusals.requireNone();
        }
        return createCompilation(definition, boundId);
    }

    /** As {@link #compile}, for what the rules permit offices to write. */
    public static WriteRules compileWrites(Connection connection, RulesFile file, String bindings) throws SQLException {
        RulesCompiler compiler = new RulesCompiler(connection, file, bindings, true, false);
        return compiler.compileWriteRules(compiler.compileFile().definition());
    }

    private WriteRules compileWriteRules(Definition definition) throws SQLException {
        Set<Integer> protectedColumnIds = new HashSet<>();
        protectedColumnIds.add(requireNonNull(officeId).column().id());
        file.listOfficeAttributeColumns()
                .forEach(name -> protectedColumnIds.add(
                        resolver.resolveColumn(file.getOfficesTable(), name).id()));
        WriteRulesCompiler.Input input = new WriteRulesCompiler.Input(
                definition, writes, identities, followedKeys.getCatalog(), excluded, wheres, protectedColumnIds);
        return new WriteRulesCompiler(connection, input, refusals)
                .compileRules(file.getWrites(), current.functionIds());
    }

    private Definition createDefinition(Schema schema, SourceTable offices, List<Rule> rules) {
        boolean replicated = builder.getTableIndex(offices) >= 0;
        int officesTable =
                replicated ? builder.getTableIndex(offices) : schema.tables().size() - 1;
        signatures.add("offices " + officesTable + " " + replicated);
        return new Definition(computeId(schema), schema, officesTable, replicated, rules);
    }

    private Compilation createCompilation(Definition definition, Bindings.BoundOfficeId boundId) {
        Schema schema = definition.schema();
        definition
                .listDeliveredTables()
                .forEach(table -> current.deliveredTables().add(DeliveredTable.fromTable(table)));
        recordSchema(schema);
        return new Compilation(
                definition,
                current.withOfficeId(boundId).formatJson(),
                schema.tables().stream()
                        .map(table -> identities.getIdentity(table.id()))
                        .toList(),
                current.identities().stream()
                        .flatMap(identity -> listWatchedNames(identity).stream())
                        .map(TableIdentity.QualifiedName::name)
                        .toList(),
                followedKeys.listTablesAwaitingInit(builder.getTableIds()),
                approvals.listColumnsAwaitingInit(table -> builder.getTableIndex(table) >= 0),
                excluded.getTableIds(),
                Set.copyOf(statementRelationIds),
                writes.listNames(excluded));
    }

    /** Nothing else would report the rename of a table that the rules name but do not reach, such as an excluded one. */
    private List<TableIdentity.QualifiedName> listWatchedNames(TableIdentity identity) {
        boolean isNamed = current.tables().values().stream().anyMatch(table -> table.id() == identity.id());
        return isNamed && !current.keys().containsKey(identity.id()) ? identity.names() : identity.listVacantNames();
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
        Set<Long> tableIds = current.listBoundTables();
        for (long tableId : tableIds) {
            TableIdentity identity = identities.getIdentity(tableId);
            current.identities().add(resolver.followsBindings() ? identity : identity.withoutFormerNames());
        }
        // An office may keep such a table for its local data, and recognizes it by its id if it returns.
        identities.listContinuedIdentities().stream()
                .filter(identity -> !tableIds.contains(identity.id()))
                .forEach(identity -> current.identities().add(identity.withoutFormerNames()));
    }

    private Optional<Rule> compileRule(RuleEntry entry) throws SQLException {
        SourceTable table = resolver.resolveTable(entry.table());
        List<Rule.BasicSelector> selectors = entry.selectors().stream()
                .flatMap(selector -> refusals.tryStep(() -> compileSelector(entry, selector, table)).stream())
                .toList();
        Rule.Filter filter = entry.where() == null
                ? null
                : compileWhere(entry.table(), entry.where(), "the rule on line " + entry.line())
                        .map(where -> WhereCompiler.createFilter(where, builder.buildColumns(table)))
                        .orElse(null);
        if (selectors.size() < entry.selectors().size()) {
            return Optional.empty();
        }
        Rule rule = new Rule(builder.getTableIndex(table), Rule.intersectSelectors(selectors), filter, entry.line());
        signatures.add(table.id() + " " + rule.selector() + rule.getFilterSignature());
        return Optional.of(rule);
    }

    private Rule.BasicSelector compileSelector(RuleEntry entry, SelectorEntry selector, SourceTable table) {
        return switch (selector.kind()) {
            case ALL_OFFICES -> new Rule.AllOffices();
            case OFFICE_COLUMN -> new Rule.OfficeColumn(resolveOfficeColumn(entry, selector.argument(), table));
            case CHILD_OF -> new Rule.ChildOf(resolveForeignKey(entry, selector, entry.table(), selector.argument()));
            case PARENT_OF -> new Rule.ParentOf(resolveForeignKey(entry, selector, selector.argument(), entry.table()));
        };
    }

    /** Returns the disjunction of the predicates of the entries that declare {@code key}, unless one of them has none. */
    private Optional<ForeignKey.Where> compileReferenceWhere(Reference key) throws SQLException {
        List<ForeignKey.Where> wheres = new ArrayList<>();
        for (RulesFile.ReferenceEntry entry : declared.getEntries(key)) {
            if (entry.where() != null) {
                compileWhere(
                                entry.table(),
                                entry.where(),
                                builder.getForeignKeyIndex(key) < 0 ? null : "the reference on line " + entry.line())
                        .ifPresent(wheres::add);
            }
        }
        return wheres.size() < declared.getEntries(key).size()
                ? Optional.empty()
                : Optional.of(WhereCompiler.createDisjunction(wheres));
    }

    /** Unless {@code dependent} is null, it needs the columns of {@code where}, which must then not be excluded. */
    private Optional<ForeignKey.Where> compileWhere(Name tableName, RulesFile.Where where, @Nullable String dependent)
            throws SQLException {
        SourceTable table = resolver.resolveTable(tableName);
        try {
            return Optional.of(whereCompiler.compileWhere(table, where, name -> {
                SourceColumn column = resolver.resolveColumn(tableName, name);
                if (dependent != null) {
                    excluded.requireIncluded(table, List.of(column.id()), dependent);
                }
                return column.withReplicated(builder.buildColumn(table, column));
            }));
        } catch (RulesException e) {
            refusals.addError(e);
            return Optional.empty();
        }
    }

    private @Nullable SourceColumn resolveIdentityColumn() {
        Name name = file.getIdentityColumn();
        if (name == null) {
            return null;
        }
        SourceColumn column = resolver.resolveColumn(file.getOfficesTable(), name);
        if (!column.replicated().notNull() && !resolver.followsBindings()) {
            throw new RulesException(
                    name.line(),
                    "the identity_column " + column.name()
                            + " allows NULL, which identifies no branch; fill it, and set it NOT NULL");
        }
        return column;
    }

    private int resolveOfficeColumn(RuleEntry entry, Name name, SourceTable table) {
        SourceColumn column = resolver.resolveColumn(entry.table(), name);
        excluded.requireIncluded(table, List.of(column.id()), "the rule on line " + entry.line());
        Optional<String> refusal =
                officeId == null ? Optional.empty() : KeyCompatibility.findRefusal(column, officeId.column());
        if (refusal.isPresent()) {
            throw new RulesException(
                    name.line(),
                    "the office_column of table " + table.getDisplayName() + " cannot be matched with the key of table "
                            + requireNonNull(officeId).table().getDisplayName() + ": " + refusal.get());
        }
        if (officeId != null) {
            OfficeIdGuard.bindOfficeReference(
                    new TableColumn(table, column),
                    officeId,
                    resolver.followsBindings() ? previous : null,
                    current,
                    name.line());
            new OfficeColumnGuard(identities, officeId, resolver.followsBindings() ? previous : null, current)
                    .bindParentTables(table, column, name.line());
        }
        return builder.getColumnIndex(table, column.id());
    }

    private int resolveForeignKey(RuleEntry entry, SelectorEntry selector, Name child, Name parent) {
        Reference key = resolver.resolveForeignKey(child, parent, selector.via(), entry.line(), followedKeys);
        SourceTable source = resolver.resolveTable(selector.argument());
        excluded.requireTableIncluded(source, entry.line());
        excluded.requireIncluded(
                resolver.resolveTable(child), key.childColumnIds(), "the rule on line " + entry.line());
        if (excluded.isAnyWithheld(key.parentId(), key.parentColumnIds())) {
            excluded.requireIncluded(
                    resolver.resolveTable(parent), key.parentColumnIds(), "the rule on line " + entry.line());
        }
        declared.requireFollowed(key, entry.line());
        int index = builder.getForeignKeyIndex(key);
        // A rule with an unknown table may be the one that is meant to select those rows.
        if (index < 0 && entries.size() == file.getEntries().size()) {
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

    private void bindCaptureMode(CaptureMode mode) {
        resolver.resolveUnlessDropped(mode.table()).ifPresent(table -> {
            boolean isCaptured = builder.getTableIndex(table) >= 0
                    || table.id()
                            == resolver.resolveTable(file.getOfficesTable()).id();
            if (!isCaptured && !resolver.followsBindings()) {
                throw new RulesException(
                        mode.table().line(),
                        CaptureMode.KEY + " has no effect, because no rule reaches table "
                                + mode.table().text());
            }
            if (isCaptured && mode.usesStatementTriggers()) {
                statementRelationIds.add(identities.getIdentity(table.id()).relationId());
            }
        });
    }

    private void bindRemovalLimit(RemovalLimit limit, SchemaBuilder builder) {
        // The limit of a dropped table must still stop its removal from the offices.
        resolver.getInstalledRemovalLimits().forEach(current.maxRemovalPercents()::putIfAbsent);
        Name table = limit.getTable();
        resolver.resolveUnlessDropped(table).ifPresent(resolved -> {
            if (!resolver.followsBindings() && builder.getTableIndex(resolved) < 0) {
                throw new RulesException(
                        table.line(),
                        RemovalLimit.KEY + " has no effect, because offices do not receive table " + table.text());
            }
            current.maxRemovalPercents().put(resolved.id(), limit.getPercent());
        });
    }
}
