package dev.slicerelay.closure;

import dev.slicerelay.closure.GraphPlan.LayerKey;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.SetStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates the memory of a store from its {@link GraphPlan} and its {@link TableProfile}s. For office
 * sets, it assumes that references are spread evenly and that the children of a row belong to different offices.
 */
final class MemoryEstimator {
    /** The locations and horizons of packed rows, and the addresses of the usual share of changed ones. */
    private static final double LOCATION_BYTES_PER_ROW = 1.5;

    private static final double HASH_BYTES_PER_ROW = 10;

    /** An unpacked address, a hash, and the links between the value and its row. */
    private static final double DOMAIN_BYTES_PER_ROW = 24;

    private static final double SET_HEADER_BYTES = 8;

    /** A large multiset has a counter of about one byte for each office. */
    private static final double MULTISET_HEADER_BYTES = 16;

    private final Schema schema;
    private final GraphPlan plan;
    private final List<TableProfile> profiles;
    private final double officeCount;
    private final Map<LayerKey, Double> meanOfficeCounts = new HashMap<>();

    /** The layers in which each row has a bitmap of its own. A parent of several such rows has counters. */
    private final Set<LayerKey> layersWithBitmaps = new HashSet<>();

    private final Set<Integer> edges = new HashSet<>();
    private double byteCount;

    MemoryEstimator(Definition definition, List<TableProfile> profiles) {
        this.profiles = profiles;
        schema = definition.schema();
        plan = new GraphPlan(definition);
        officeCount = getRowCount(definition.officesTable());
    }

    long estimateBytes() {
        for (int table = 0; table < profiles.size(); table++) {
            TableProfile profile = profiles.get(table);
            byteCount += getRowCount(table)
                    * (LOCATION_BYTES_PER_ROW
                            + (profile.hasIntegerKey()
                                    ? profile.estimateIdBytes(
                                            schema.getTable(table).keyColumns(), getRowCount(table))
                                    : HASH_BYTES_PER_ROW));
        }
        plan.listStages().forEach(stage -> stage.forEach(this::addLayer));
        Set<List<Object>> domains = new HashSet<>();
        for (int edge : edges) {
            ForeignKey key = schema.foreignKeys().get(edge);
            double edgeBytes = estimateEdgeBytes(edge);
            byteCount += edgeBytes * getRowCount(key.childTable());
            if (plan.needsChildLists(edge)) {
                // Siblings are about as far apart as the parents of neighbors.
                byteCount += Math.min(Integer.BYTES, 1.5 * edgeBytes)
                        * (getRowCount(key.childTable()) + getRowCount(key.parentTable()));
            }
            if (!ReferenceKey.forForeignKey(schema, key).isParentKey()
                    && domains.add(List.of(key.parentTable(), Set.copyOf(key.parentColumns())))) {
                byteCount += DOMAIN_BYTES_PER_ROW * getRowCount(key.parentTable());
            }
        }
        return (long) byteCount;
    }

    private double estimateEdgeBytes(int edge) {
        ForeignKey key = schema.foreignKeys().get(edge);
        return profiles.get(key.childTable()).estimateIdBytes(key.childColumns(), getRowCount(key.parentTable()));
    }

    private void addLayer(LayerKey layer) {
        double setBytes = layer.isSlice() ? Integer.BYTES : 0;
        double singletonBytes = TableProfile.computeUnorderedBytes(officeCount);
        double inheritedCount = layer.isSlice() ? getMeanOfficeCount(new LayerKey(layer.table(), false)) : 0;
        Map<Integer, LayerKey> childrenByKey = new HashMap<>();
        if (layer.isSlice()) {
            plan.listReferences(layer.table()).forEach(key -> childrenByKey.put(key, plan.getReferencingLayer(key)));
        } else if (plan.listRules(layer.table()).isEmpty()) {
            return;
        }
        for (Rule rule : layer.isSlice() ? List.<Rule>of() : plan.listRules(layer.table())) {
            byteCount += RuleMask.isConstant(rule) ? 0 : singletonBytes * getRowCount(layer.table());
            if (rule.selector() instanceof Rule.AllOf
                    && rule.listOfficeColumns().isEmpty()) {
                // Each row may have a set of its own.
                double memberCount = rule.listLinks().stream()
                        .mapToDouble(link -> getMeanOfficeCount(plan.getSource(link)))
                        .min()
                        .orElse(0);
                byteCount += memberCount > 1 ? estimateSetBytes(memberCount) * getRowCount(layer.table()) : 0;
            }
            for (Rule.BasicSelector selector : rule.listSelectors()) {
                switch (selector) {
                    case Rule.AllOffices _, Rule.OfficeColumn _ -> {
                        inheritedCount = Math.max(inheritedCount, 1);
                        setBytes = Math.max(setBytes, singletonBytes);
                    }
                    case Rule.ParentOf link -> childrenByKey.put(link.foreignKey(), plan.getSource(link));
                    case Rule.ChildOf link -> {
                        int key = link.foreignKey();
                        edges.add(key);
                        double parentCount = getMeanOfficeCount(plan.getSource(link));
                        inheritedCount = Math.max(inheritedCount, parentCount);
                        // The pages whose rows have one parent take no memory.
                        setBytes = Math.max(
                                setBytes,
                                Math.min(1, 2 * estimateEdgeBytes(key))
                                        * (parentCount > 1 ? Integer.BYTES : singletonBytes));
                    }
                }
            }
        }
        byteCount += (childrenByKey.isEmpty() ? setBytes : 2 * Integer.BYTES) * getRowCount(layer.table());
        meanOfficeCounts.put(layer, Math.max(inheritedCount, addUnions(layer, childrenByKey)));
    }

    /** Adds the multisets of the rows of {@code layer} and their unions, and returns the mean number of offices in a union. */
    private double addUnions(LayerKey layer, Map<Integer, LayerKey> childrenByKey) {
        int table = layer.table();
        edges.addAll(childrenByKey.keySet());
        double childCount = 0;
        double memberCount = 0;
        double bitmapCount = 0;
        for (Map.Entry<Integer, LayerKey> children : childrenByKey.entrySet()) {
            // The children that a rule selects through this key mostly have their parent's own set.
            if (!plan.needsChildLists(children.getKey())) {
                double count = getRowCount(children.getValue().table()) / Math.max(1, getRowCount(table));
                childCount += count;
                bitmapCount += layersWithBitmaps.contains(children.getValue()) ? count : 0;
                memberCount = Math.min(officeCount, memberCount + count * getMeanOfficeCount(children.getValue()));
            }
        }
        if (childCount > 1) {
            double multisetBytes = Math.min(Integer.BYTES * (1 + childCount), MULTISET_HEADER_BYTES + officeCount);
            double setBytes = estimateSetBytes(memberCount);
            if (officeCount >= SetStore.MIN_UNION_SLOTS) {
                setBytes = Math.min(setBytes, SET_HEADER_BYTES + Integer.BYTES * childCount);
            } else if (Character.BYTES * memberCount > officeCount / Byte.SIZE / 2) {
                layersWithBitmaps.add(layer);
            }
            if (bitmapCount > SetMultisets.MAX_LISTED_UNSHARED_BITMAPS) {
                int planeCount = Long.SIZE - Long.numberOfLeadingZeros(Math.round(childCount));
                multisetBytes = MULTISET_HEADER_BYTES + planeCount * officeCount / Byte.SIZE;
            }
            byteCount += (multisetBytes + setBytes) * getRowCount(table);
        }
        return memberCount;
    }

    private double estimateSetBytes(double memberCount) {
        return SET_HEADER_BYTES + Math.min(Character.BYTES * memberCount, officeCount / Byte.SIZE);
    }

    private double getMeanOfficeCount(LayerKey layer) {
        return meanOfficeCounts.getOrDefault(layer, 0.0);
    }

    private double getRowCount(int table) {
        return profiles.get(table).getRowCount();
    }
}
