package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.catalog.Attribute;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.catalog.TableFingerprint.Leaf;
import dev.slicerelay.capture.horizon.FeedPoint.TableState;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.TableDiff;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides, for each leaf relation of one table, whether the journal explains its changes between two catalog states.
 *
 * <p>A sink converts its stored rows as {@link TableDiff} describes: a column keeps its values, or gets its initial value. The
 * journal suffices if the source's unwritten rows have changed in exactly that way, and every written row has a record. Any
 * number of statements may have run between the states, so each test relies only on what no later statement can restore:
 * object ids, attribute numbers, file nodes and the versions of catalog rows. In doubt, the relation is copied.
 */
final class DecisionTable {
    private final TableState before;
    private final TableState after;
    private final TableDiff diff;
    private final boolean hasAlteredType;
    private final boolean hasSameDefinition;

    private DecisionTable(TableState before, TableState after) {
        this.before = before;
        this.after = after;
        diff = TableDiff.between(before.table(), after.table());
        hasAlteredType = before.fingerprint().hasAlteredType(after.fingerprint().typeVersions());
        hasSameDefinition = !hasAlteredType && before.table().equals(after.table());
    }

    /** Returns whether the table has at most gained partitions. */
    static boolean keepsEveryLeaf(TableState before, TableState after) {
        return new DecisionTable(before, after).hasSameDefinition
                && after.fingerprint()
                        .leaves()
                        .entrySet()
                        .containsAll(before.fingerprint().leaves().entrySet());
    }

    /** Returns the action for each former and present leaf of the table that has the index {@code table} in the later state. */
    static Map<LeafRelation, LeafAction> chooseActions(int table, Optional<TableState> before, TableState after) {
        Map<LeafRelation, LeafAction> actions = new LinkedHashMap<>();
        List<LeafRelation> relations = after.fingerprint().listRelations(table);
        relations.forEach(relation -> actions.put(relation, new LeafAction.Copy("it is new")));
        if (before.isPresent()) {
            DecisionTable decisions = new DecisionTable(before.get(), after);
            for (LeafRelation relation : before.get().fingerprint().listRelations(table)) {
                actions.put(
                        relation,
                        actions.containsKey(relation)
                                ? decisions.chooseAction(relation.id())
                                : new LeafAction.Discard());
            }
        }
        return actions;
    }

    private LeafAction chooseAction(long leafId) {
        Leaf oldLeaf = Objects.requireNonNull(before.fingerprint().leaves().get(leafId));
        Leaf newLeaf = Objects.requireNonNull(after.fingerprint().leaves().get(leafId));
        Optional<String> copyReason =
                hasSameDefinition && oldLeaf.equals(newLeaf) ? Optional.empty() : findCopyReason(oldLeaf, newLeaf);
        if (copyReason.isPresent()) {
            return new LeafAction.Copy(copyReason.get());
        }
        RecordLayouts layouts =
                new RecordLayouts(oldLeaf, newLeaf, after.fingerprint().labels());
        return oldLeaf.fileNode() == newLeaf.fileNode()
                ? new LeafAction.Decode(layouts)
                : new LeafAction.DecodeIfMoved(layouts);
    }

    private Optional<String> findCopyReason(Leaf oldLeaf, Leaf newLeaf) {
        if (!oldLeaf.triggerVersion().equals(newLeaf.triggerVersion())) {
            return Optional.of("its trigger was disabled or dropped");
        }
        if (hasAlteredType) {
            return Optional.of("an enum label was renamed or a composite type altered");
        }
        if (!diff.keepsKey()) {
            return Optional.of("its key has changed");
        }
        if (after.table().hasSyntheticKey() && !addsOnlyNulls()) {
            return Optional.of("it has no key, and its columns have changed");
        }
        for (Column column : before.table().getSourceColumns()) {
            // The rows in which that column failed are stored as unreadable.
            if (oldLeaf.getAttribute(column.id()).expressionId() != 0
                    && after.table().columns().stream().noneMatch(kept -> kept.id() == column.id())) {
                return Optional.of("virtual column " + column.name() + " was removed");
            }
        }
        return IntStream.range(0, after.table().getSourceColumns().size())
                .filter(column -> !hasPredictedValues(oldLeaf, newLeaf, column))
                .mapToObj(column ->
                        "column " + after.table().columns().get(column).name() + " has new values")
                .findFirst();
    }

    /** Returns whether the sink's conversion keeps the values that a synthetic key is computed from. */
    private boolean addsOnlyNulls() {
        List<Column> columns = after.table().columns();
        return IntStream.range(0, columns.size()).filter(diff::keepsValues).count()
                        == before.table().columns().size()
                && IntStream.range(0, columns.size())
                        .allMatch(column ->
                                diff.keepsValues(column) || columns.get(column).initialValue() == null);
    }

    /** Returns whether the sink's conversion gives {@code column} the values that it has in unwritten rows. */
    private boolean hasPredictedValues(Leaf oldLeaf, Leaf newLeaf, int column) {
        Column definition = after.table().columns().get(column);
        Attribute attribute = newLeaf.getAttribute(definition.id());
        if (diff.keepsValues(column)) {
            Attribute previous = oldLeaf.getAttribute(definition.id());
            return attribute.number() == previous.number()
                    && attribute.typeId() == previous.typeId()
                    && attribute.expressionId() == previous.expressionId();
        }
        // Any rewrite, VACUUM FULL too, moves the missing value from the catalog into the rows.
        return attribute.number() > oldLeaf.attributeCount()
                && attribute.expressionId() == 0
                && newLeaf.fileNode() == oldLeaf.fileNode()
                && Objects.equals(attribute.missingValue(), definition.initialValue());
    }
}
