package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes referenced values from one row to another under foreign keys that cannot be deferred, as in a swap.
 *
 * <p>One joint write gives the rows temporary values, and their replicated descendants the same ones. A second one gives every
 * row its final values. So no row ever lacks its parent, and no action finds a child. A descendant whose own key has the value
 * is deleted and inserted instead.
 */
final class ReferenceTransfer {
    private static final long MAX_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 16;
    private static final int ROW_OVERHEAD_BYTES = 64;
    private static final int MAX_DEPTH = 64;

    private final RowStatements statements;
    private final BoundSchema schema;
    private final ChangeWriter writer;
    private final UniqueValues uniqueValues;
    private final boolean deletesRows;
    private final Map<RowKey, RowVersions> rows = new LinkedHashMap<>();
    private long byteCount;

    private record RowKey(int table, ByteBuffer key) {}

    /** The images of a row before, between and after the two writes. Each is null where the row is absent. */
    private static final class RowVersions {
        final Change target;
        final byte @Nullable [] storedImage;
        byte @Nullable [] temporaryImage;

        RowVersions(Change target, byte @Nullable [] storedImage) {
            this.target = target;
            this.storedImage = storedImage;
            temporaryImage = storedImage;
        }

        boolean isReinserted() {
            return storedImage != null && temporaryImage == null && !target.isDelete();
        }

        Change createFirstChange() {
            Change change = createChange(storedImage, temporaryImage);
            change.isTemporary = true;
            return change;
        }

        Change createSecondChange() {
            return createChange(temporaryImage, target.image);
        }

        private Change createChange(byte @Nullable [] before, byte @Nullable [] after) {
            Change change = new Change(target.table, target.key, after);
            change.storedImage = before;
            return change;
        }
    }

    /** {@code uniqueValues} has the values that no temporary one may equal. If {@code deletesRows}, a row that can have none is deleted and inserted. */
    ReferenceTransfer(
            RowStatements statements,
            BoundSchema schema,
            ChangeWriter writer,
            UniqueValues uniqueValues,
            boolean deletesRows) {
        this.statements = statements;
        this.schema = schema;
        this.writer = writer;
        this.uniqueValues = uniqueValues;
        this.deletesRows = deletesRows;
    }

    /** Writes all of {@code changes}. After a failure, the caller must roll back to a savepoint. */
    void writeChanges(List<Change> changes) throws SQLException {
        for (int attempt = 0; attempt < TemporaryValues.MAX_ATTEMPT_COUNT; attempt++) {
            chooseTemporaryImages(changes, attempt);
            List<Change> temporary = listChanges(RowVersions::createFirstChange);
            if (temporary.isEmpty()) {
                break;
            }
            requireNoSavedValues();
            if (temporary.stream()
                            .noneMatch(change -> uniqueValues.takesAcquiredValue(schema.getTable(change.table), change))
                    && writer.tryAction(() -> writeTemporaryImages(temporary)) == null) {
                writer.writeTogether(schema, listChanges(RowVersions::createSecondChange));
                requireNoSavedValues();
                return;
            }
        }
        throw new RejectedWriteException("the office database accepts no temporary value");
    }

    private void writeTemporaryImages(List<Change> changes) throws SQLException {
        if (statements.canIgnoreChecks()) {
            statements.runWithoutChecks(() -> writer.writeTogether(schema, changes));
        } else {
            writer.writeTogether(schema, changes);
        }
    }

    private List<Change> listChanges(Function<RowVersions, Change> changeOf) {
        return rows.values().stream().map(changeOf).filter(Change::needsWrite).toList();
    }

    private void chooseTemporaryImages(List<Change> changes, int attempt) throws SQLException {
        rows.clear();
        byteCount = 0;
        for (BoundTable table : schema.getTables()) {
            // A row may have a temporary value already, which the stored image of its change does not show.
            List<Change> targets = changes.stream()
                    .filter(change -> change.table == table.getIndex())
                    .map(change -> new Change(change.table, change.key, change.image))
                    .toList();
            writer.readStoredImages(table, targets, batch -> {
                for (Change target : batch) {
                    RowVersions row = getOrAddRow(target, target.storedImage);
                    if (target.storedImage != null) {
                        List<Integer> columns = selectColumns(table, target, attempt);
                        row.temporaryImage = deletesRows && columns.isEmpty()
                                ? null
                                : TemporaryValues.replaceValues(table, target.getStoredImage(), columns, attempt);
                    }
                }
            });
        }
        Collection<RowVersions> parents = List.copyOf(rows.values());
        for (int depth = 0; !parents.isEmpty(); depth++) {
            if (depth == MAX_DEPTH) {
                throw new RejectedWriteException("a referenced value has over " + MAX_DEPTH + " levels of descendants");
            }
            parents = updateChildren(parents);
        }
        for (RowVersions row : rows.values()) {
            if (row.isReinserted()) {
                requireReinsertable(schema.getTable(row.target.table));
            }
        }
    }

    /** Returns the unique columns that {@code change} releases and that may have any value. Some attempts select only one. */
    private List<Integer> selectColumns(BoundTable table, Change change, int attempt) {
        BitSet columns = new BitSet();
        table.getChildLinks()
                .forEach(link -> link.lookup().matches().forEach(match -> columns.set(match.valueIndex())));
        if (!change.isDelete()) {
            BitSet changed = change.findChangedColumns(table);
            columns.and(changed);
            columns.or(TemporaryValues.selectUniqueColumns(table, changed));
        }
        if (statements.writesTogetherInOneStatement()) {
            // The end of that statement checks the references.
            table.getParentLinks()
                    .forEach(link -> link.lookup().matches().forEach(match -> columns.clear(match.valueIndex())));
        }
        table.getTable().keyColumns().forEach(columns::clear);
        List<Integer> candidates =
                table.getWritableColumns().stream().filter(columns::get).toList();
        int choice = attempt / 2 % (candidates.size() + 1);
        return choice == 0 ? candidates : List.of(candidates.get(choice - 1));
    }

    private RowVersions getOrAddRow(Change target, byte @Nullable [] storedImage) {
        return rows.computeIfAbsent(
                new RowKey(target.table, ByteBuffer.wrap(target.key)), _ -> new RowVersions(target, storedImage));
    }

    /** Gives the children of {@code parents} their temporary values. Returns those whose temporary images have changed. */
    private Set<RowVersions> updateChildren(Collection<RowVersions> parents) throws SQLException {
        Set<RowVersions> changed = new LinkedHashSet<>();
        for (BoundTable table : schema.getTables()) {
            List<Change> changes = new ArrayList<>();
            parents.stream()
                    .filter(row -> row.target.table == table.getIndex())
                    .forEach(row -> changes.add(row.createFirstChange()));
            for (ChildLink link : table.getChildLinks()) {
                if (!link.allowsOrphans()) {
                    List<Change> releasing = Change.selectMatching(
                            changes,
                            change -> change.storedImage != null
                                    && !ReferenceChecker.isDeferred(link, change)
                                    && ReferenceChecker.releasesValues(table, link, change));
                    followLink(table, link, releasing, changed);
                }
            }
        }
        return changed;
    }

    private void followLink(BoundTable table, ChildLink link, List<Change> parents, Set<RowVersions> changed)
            throws SQLException {
        Reference reference = link.reference();
        if (reference == null) {
            // The children of a row that leaves have been checked.
            List<Change> staying = Change.selectMatching(
                    parents, parent -> !getOrAddRow(parent, null).target.isDelete());
            statements.findMatches(link.lookup(), table.createBatch(staying, Change::getStoredImage), (_, _) -> {
                throw new RejectedWriteException("a local foreign key references a row of table "
                        + table.getLocal().name());
            });
            return;
        }
        ForeignKey key = reference.getForeignKey();
        BoundTable child = schema.getTable(key.childTable());
        statements.findMatches(
                new Lookup(
                        child.getRowLookup().outputs(),
                        link.lookup().from(),
                        link.lookup().matches(),
                        true,
                        true),
                table.createBatch(parents, Change::getStoredImage),
                (index, result) -> {
                    byte[] image = child.getRowDecoder().mapRow(result);
                    byteCount += image.length + ROW_OVERHEAD_BYTES;
                    if (byteCount > MAX_BYTE_COUNT) {
                        throw new RejectedWriteException(
                                "the descendants of a referenced value exceed " + MAX_BYTE_COUNT + " bytes");
                    }
                    RowVersions row = getOrAddRow(
                            new Change(child.getIndex(), RowWriter.extractKey(child.getTable(), image), image), image);
                    byte[] previous = row.temporaryImage;
                    row.temporaryImage =
                            previous == null ? null : copyReferencedValues(key, parents.get(index), previous);
                    if (!Arrays.equals(previous, row.temporaryImage)) {
                        changed.add(row);
                    }
                });
    }

    /** Returns {@code childImage} with the values that {@code parent} changes, or null if the child must be deleted. */
    private byte @Nullable [] copyReferencedValues(ForeignKey key, Change parent, byte[] childImage)
            throws SQLException {
        if (parent.isDelete()) {
            return null;
        }
        BoundTable parentTable = schema.getTable(key.parentTable());
        BoundTable childTable = schema.getTable(key.childTable());
        BitSet changed = parent.findChangedColumns(parentTable);
        Row parentRow = parentTable.parseImage(parent.getImage());
        Row childRow = childTable.parseImage(childImage);
        RowWriter image = new RowWriter(childRow.getColumnCount());
        for (int column = 0; column < childRow.getColumnCount(); column++) {
            int position = key.childColumns().indexOf(column);
            int parentColumn = position < 0 ? -1 : key.parentColumns().get(position);
            if (parentColumn < 0 || !changed.get(parentColumn)) {
                image.addValue(childRow, column);
            } else if (childTable.getTable().keyColumns().contains(column)) {
                return null;
            } else if (parentRow.getKind(parentColumn).isLong()
                    == childRow.getKind(column).isLong()) {
                image.addValue(parentRow, parentColumn);
            } else {
                throw new RejectedWriteException("the columns of a foreign key have no temporary value in common");
            }
        }
        return image.finishRow();
    }

    /** The delete of a reinserted row must overwrite no saved local value, and its insert must restore each one. */
    private void requireNoSavedValues() throws SQLException {
        for (BoundTable table : schema.getTables()) {
            List<Change> inserts = rows.values().stream()
                    .filter(row -> row.target.table == table.getIndex() && row.isReinserted())
                    .map(RowVersions::createSecondChange)
                    .toList();
            if (!inserts.isEmpty() && writer.hasSavedValues(table, inserts)) {
                throw new RejectedWriteException(
                        "a row of table " + table.getLocal().name() + " would lose a local value");
            }
        }
    }

    private static void requireReinsertable(BoundTable table) throws SQLException {
        if (table.getLocal().hasTriggers()
                || table.getLocal().hasRules()
                || table.getLocalColumns().stream().anyMatch(column -> column.constantDefault() == null)) {
            throw new RejectedWriteException(
                    "deleting a row of table " + table.getLocal().name() + " could change local data");
        }
    }
}
