package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replicated table together with its local definition and references. {@link BoundSchema} completes it. */
public final class BoundTable {
    /**
     * A foreign key from this table.
     *
     * @param reference null if only the office has this foreign key
     * @param lookup finds the parent of a row of this table
     */
    public record ParentLink(String parentName, @Nullable Reference reference, Lookup lookup) {
        /** Returns whether a row may lack its parent. */
        public boolean allowsOrphans() {
            return reference != null && !reference.getForeignKey().enforced();
        }
    }

    /** Which changes of a delivery can remove a reference. */
    public enum Referrer {
        /** None, because the child's table is local. */
        LOCAL_TABLE,
        /** The delete of the child. */
        LOCAL_COLUMN,
        /** The delete or an update of the child. */
        REPLICATED_COLUMNS
    }

    /**
     * A foreign key to this table.
     *
     * @param reference null if only the office has this foreign key
     * @param lookup finds a child of a row of this table
     * @param labelMapper converts a result of {@code lookup} to the child's label
     * @param successorLookup finds the row that has the referenced values now; null if they are the key
     * @param defersDelete see {@link LocalCatalog.LocalForeignKey}
     */
    public record ChildLink(
            @Nullable Reference reference,
            Referrer referrer,
            Lookup lookup,
            RowMapper<String> labelMapper,
            @Nullable Lookup successorLookup,
            boolean defersDelete,
            boolean defersUpdate) {
        /** Returns whether a child may lack its parent. */
        public boolean allowsOrphans() {
            return reference != null && !reference.getForeignKey().enforced();
        }
    }

    private static final Pattern BYTEWISE_TYPE = Pattern.compile("text|uuid|character varying[(\\d)]*");

    private final Schema schema;
    private final int index;
    private final Table table;
    private final LocalTable local;
    private final String sqlName;
    private final List<Lookup.Match> columnMatches;
    private final List<Column> keyColumns;
    private final List<Integer> writableColumns;
    private final List<LocalColumn> addedColumns;
    private final boolean exactTypes;
    private final boolean hasAmounts;
    /** Whether the office process has created the table, and the text columns of its key still compare as they did. */
    private final boolean hasOwnKey;

    private final Lookup rowLookup;
    private final Lookup sizeLookup;
    private final RowMapper<byte[]> rowDecoder;
    private final List<ParentLink> parentLinks = new ArrayList<>();
    private final List<ChildLink> childLinks = new ArrayList<>();
    private final Set<Operation> directOperations = EnumSet.allOf(Operation.class);

    public BoundTable(Schema schema, int index, LocalTable local, ValueCodec codec) {
        this.schema = schema;
        this.index = index;
        this.local = local;
        table = schema.getTable(index);
        sqlName = local.name().toSql();
        keyColumns = table.getColumns(table.keyColumns());
        List<Column> columns = table.columns();
        List<Integer> indexes = listIndexes(columns);
        List<LocalColumn> localColumns =
                columns.stream().map(column -> local.getColumn(column.name())).toList();
        columnMatches = indexes.stream()
                .map(column -> new Lookup.Match(
                        SqlText.quoteName(columns.get(column).name()),
                        localColumns.get(column),
                        column,
                        columns.get(column),
                        false))
                .toList();
        writableColumns = indexes.stream()
                .filter(column -> !localColumns.get(column).generated())
                .toList();
        addedColumns =
                local.listLocalColumns(table).stream().map(local::getColumn).toList();
        // An identity column is updated through its sequence, which another session may advance.
        exactTypes = writableColumns.size() == columns.size()
                && indexes.stream()
                        .allMatch(column -> table.keyColumns().contains(column)
                                || localColumns.get(column).identitySequence() == null)
                && indexes.stream()
                        .allMatch(column -> codec.isExactType(
                                columns.get(column), localColumns.get(column).type()));
        hasOwnKey = local.managed()
                && keyColumns.stream()
                        .filter(column -> column.kind() == ValueKind.TEXT)
                        .allMatch(column -> hasOriginalComparison(column, codec));
        hasAmounts = columns.stream().anyMatch(column -> column.kind() == ValueKind.AMOUNT);
        List<Lookup.Match> keyMatches = new ArrayList<>();
        for (Lookup.Match match : matchColumns(table.keyColumns())) {
            keyMatches.add(new Lookup.Match(
                    match.expression(), match.localColumn(), keyMatches.size(), match.valueColumn(), false));
        }
        rowLookup = new Lookup(
                SqlText.joinEach(
                        columnMatches,
                        ", ",
                        match -> codec.formatOutput(
                                match.valueColumn(), codec.formatStoredValue(local, match.valueColumn()))),
                local.formatRowSource(),
                keyMatches,
                true);
        sizeLookup = new Lookup(formatSizes(columnMatches), local.formatRowSource(), keyMatches, true);
        // The lookup of a row's children binds its stored unique values.
        rowDecoder = codec.createDecoder(schema, index, indexes).rememberInvalidValues(this::isInUniqueIndex);
        if (mayAlterValues()) {
            requireChecks(Operation.INSERT, Operation.UPDATE);
        }
        if (local.hasRules() || !keyColumns.stream().allMatch(this::isComparedBytewise)) {
            requireChecks(Operation.UPDATE, Operation.DELETE);
        }
    }

    private boolean isInUniqueIndex(Column column) {
        return local.indexes().stream()
                .anyMatch(candidate -> candidate.unique() && local.findIndex(candidate.columns(), column.name()) >= 0);
    }

    /** Neither database reads a text or binary value to find its length. */
    private static String formatSizes(List<Lookup.Match> columns) {
        StringBuilder sizes = new StringBuilder().append(Long.BYTES * columns.size());
        for (Lookup.Match column : columns) {
            if (!column.valueColumn().kind().isLong()) {
                boolean needsCast = !column.castType().matches("(?i)bytea|blob|text");
                sizes.append(needsCast ? ", octet_length(CAST(" : ", octet_length(")
                        .append(column.expression())
                        .append(needsCast ? " AS TEXT))" : ")");
            }
        }
        return sizes.toString();
    }

    private boolean hasOriginalComparison(Column column, ValueCodec codec) {
        LocalColumn stored = local.getColumn(column.name());
        return !stored.hasInexactCollation()
                && (codec.isExactType(column, stored.type())
                        || BYTEWISE_TYPE.matcher(stored.type()).matches());
    }

    /** Where 0 equals -0, or 'a' equals 'A', the delete of an old key would hit the row with the new key. */
    private boolean isComparedBytewise(Column column) {
        return switch (column.kind()) {
            case REAL, DOUBLE, PADDED_TEXT -> false;
            case NUMERIC -> exactTypes;
            case TEXT ->
                hasOwnKey
                        && !hasExtensionType(column)
                        && BYTEWISE_TYPE.matcher(column.sqlType()).matches();
            default -> true;
        };
    }

    private boolean hasExtensionType(Column column) {
        return column.userType() != null
                && !column.hasEnumType()
                && !local.getColumn(column.name()).type().equalsIgnoreCase("text");
    }

    /** Returns whether a user's type or collation, or citext under another locale, may equate keys that are distinct at the source. */
    public boolean mayEquateDistinctKeys() {
        return hasOwnKey
                ? keyColumns.stream().anyMatch(this::hasExtensionType)
                : !keyColumns.stream().allMatch(this::isComparedBytewise);
    }

    public static List<Integer> listIndexes(List<?> list) {
        return IntStream.range(0, list.size()).boxed().toList();
    }

    /** Excludes {@code operations} from the bulk statements of {@code ApplyStrategy.Direct}. */
    void requireChecks(Operation... operations) {
        Arrays.stream(operations).forEach(directOperations::remove);
    }

    public boolean allowsDirect(Operation operation) {
        return directOperations.contains(operation);
    }

    public Schema getSchema() {
        return schema;
    }

    public int getIndex() {
        return index;
    }

    public Table getTable() {
        return table;
    }

    public LocalTable getLocal() {
        return local;
    }

    public String getSqlName() {
        return sqlName;
    }

    /** See {@link LocalTable#formatRowSource}. */
    public String getRowSource() {
        return local.formatRowSource();
    }

    public String getSqlColumn(int column) {
        return columnMatches.get(column).expression();
    }

    /** Returns the index of each named column, or -1 for a local column. */
    public List<Integer> findColumns(List<String> names) {
        List<String> replicated = table.columns().stream().map(Column::name).toList();
        return names.stream().map(name -> local.findIndex(replicated, name)).toList();
    }

    /** Returns the columns that only the office has, except generated ones. */
    public List<LocalColumn> getLocalColumns() {
        return addedColumns;
    }

    /** Returns the columns that the office database does not generate itself. */
    public List<Integer> getWritableColumns() {
        return writableColumns;
    }

    /** Returns whether a local type, trigger or rule could make a value read back differently than it was written. */
    public boolean mayAlterValues() {
        return !exactTypes || local.hasTriggers() || local.hasRules();
    }

    public boolean hasSecondaryIndexes() {
        return local.indexes().size() > 1;
    }

    /** Returns the lookup of a whole row by its key. */
    public Lookup getRowLookup() {
        return rowLookup;
    }

    /** Returns the lookup by key whose outputs add up to the approximate size of the row in bytes. */
    public Lookup getSizeLookup() {
        return sizeLookup;
    }

    public RowMapper<byte[]> getRowDecoder() {
        return rowDecoder;
    }

    /** Returns whether any of {@code columns} is at either end of a foreign key. */
    public boolean hasLinkedColumn(BitSet columns) {
        return Stream.concat(
                        parentLinks.stream().map(ParentLink::lookup),
                        childLinks.stream().map(ChildLink::lookup))
                .flatMap(lookup -> lookup.matches().stream())
                .anyMatch(match -> columns.get(match.valueIndex()));
    }

    public List<ParentLink> getParentLinks() {
        return parentLinks;
    }

    public List<ChildLink> getChildLinks() {
        return childLinks;
    }

    /** Pairs each of {@code columns} with its value in a whole row of this table. */
    public List<Lookup.Match> matchColumns(List<Integer> columns) {
        return columns.stream().map(columnMatches::get).toList();
    }

    public <T> RowBatch createBatch(List<T> elements, Function<T, byte[]> imageOf) {
        return RowBatch.fromImages(table.columns(), elements, imageOf);
    }

    public <T> RowBatch createKeyBatch(List<T> elements, Function<T, byte[]> keyOf) {
        return RowBatch.fromImages(keyColumns, elements, keyOf);
    }

    public Row parseImage(byte[] image) {
        return new RowReader(table.columns()).wrap(image);
    }

    /** Returns {@code storedImage} with the text of {@code image} for each amount that differs only in trailing fractional zeros. */
    public byte[] alignAmounts(byte[] storedImage, byte @Nullable [] image) {
        if (image == null || !hasAmounts) {
            return storedImage;
        }
        Row stored = parseImage(storedImage);
        Row delivered = parseImage(image);
        RowWriter aligned = new RowWriter(stored.getColumnCount());
        for (int column = 0; column < stored.getColumnCount(); column++) {
            boolean isSameAmount = stored.getKind(column) == ValueKind.AMOUNT
                    && !stored.isNull(column)
                    && !delivered.isNull(column)
                    && ValueCodec.trimFraction(stored.getString(column))
                            .equals(ValueCodec.trimFraction(delivered.getString(column)));
            aligned.addValue(isSameAmount ? delivered : stored, column);
        }
        return aligned.finishRow();
    }

    public BitSet findChangedColumns(byte[] oldImage, byte[] newImage) {
        Row before = parseImage(oldImage);
        Row after = parseImage(newImage);
        BitSet changed = new BitSet();
        for (int column = 0; column < before.getColumnCount(); column++) {
            changed.set(column, !before.hasEqualValue(after, column));
        }
        return changed;
    }
}
