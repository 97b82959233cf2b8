package dev.slicerelay.finvale;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.testkit.Queries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The layout of a generated database: row counts, price lists, assignments and moves. Ids start at 1. */
public final class Dataset {
    private final Scale scale;
    private final Map<String, Long> rowCounts = new HashMap<>();
    private final List<PriceList> lists = new ArrayList<>();
    private final List<Move> moves = new ArrayList<>();
    private final long productCount;

    public Dataset(Scale scale) {
        this.scale = scale;
        productCount = Math.max(scale.scaleRowCount(5e6), 2L * scale.movedPriceCount());
        createLists();
        createMoves();
        getOffices().forEach(this::assignLists);
        if (scale.isSample()) {
            removeUnassignedLists();
        }
        double rowsPerCustomer = TableDefinition.ALL.stream()
                .filter(table -> table.group() == TableDefinition.Group.CUSTOMER)
                .mapToDouble(TableDefinition::weight)
                .sum();
        long customerCount = scale.scaleRowCount(260e6 * scale.getOfficeFraction() / rowsPerCustomer);
        for (TableDefinition table : TableDefinition.ALL) {
            long rowCount = switch (table.group()) {
                case CUSTOMER -> Math.round(customerCount * table.weight());
                case HEAD_OFFICE -> scale.scaleRowCount(table.weight() * scale.getOfficeFraction());
                case REFERENCE, OFFICE, CATALOG, PRICING -> scale.scaleRowCount(table.weight());
            };
            rowCounts.put(table.name(), Math.max(20, rowCount));
        }
        rowCounts.put("office", (long) scale.officeCount());
        rowCounts.put("product", productCount);
        rowCounts.put("price_list", (long) lists.size());
        rowCounts.put("price", lists.stream().mapToLong(PriceList::priceCount).sum());
        rowCounts.put(
                "office_price_list",
                lists.stream().mapToLong(list -> list.offices().size()).sum());
    }

    /** Returns the text of the rules file. */
    public static String readRules() {
        return Queries.loadResource(Dataset.class, "rules.yaml");
    }

    public Scale getScale() {
        return scale;
    }

    public long getRowCount(String table) {
        return requireNonNull(rowCounts.get(table), table);
    }

    public long getTotalRowCount() {
        return rowCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    public List<Integer> getOffices() {
        return IntStream.rangeClosed(1, scale.officeCount()).boxed().toList();
    }

    public List<Move> getMoves() {
        return moves;
    }

    /** Returns all lists in id order: those of the moves, the promotion list, and the regular lists. */
    public List<PriceList> getLists() {
        return lists;
    }

    /** Returns the lists that neither a move nor the peak load reassigns. */
    List<PriceList> getRegularLists() {
        return lists.subList(scale.moveCount() + 1, lists.size());
    }

    /** Returns the list of the smallest size, which the peak load assigns and unassigns. */
    PriceList getPromotionList() {
        return lists.get(scale.moveCount());
    }

    /** List sizes are log-uniform over a ratio of 300: 1,000 to 300,000 prices with the full-size move. */
    private void createLists() {
        SplittableRandom random = scale.createRandom("lists", 0);
        long nextPriceId = 1;
        while (nextPriceId < scale.scaleRowCount(120e6)) {
            double exponent = lists.size() > scale.moveCount() ? random.nextDouble() : 1;
            int priceCount = lists.size() < scale.moveCount()
                    ? scale.movedPriceCount()
                    : (int) Math.max(20, scale.movedPriceCount() / Math.pow(300, exponent));
            lists.add(new PriceList(lists.size() + 1, nextPriceId, priceCount, productCount, new ArrayList<>()));
            nextPriceId += priceCount;
        }
    }

    /** Renumbers the remaining lists, whose prices keep their ids. */
    private void removeUnassignedLists() {
        getRegularLists().removeIf(list -> list.offices().isEmpty());
        for (int index = scale.moveCount() + 1; index < lists.size(); index++) {
            PriceList list = lists.get(index);
            lists.set(
                    index,
                    new PriceList(index + 1, list.firstPriceId(), list.priceCount(), productCount, list.offices()));
        }
    }

    /** An office that holds the list of another move has half of the products, so it gains only if no other can. */
    private void createMoves() {
        SplittableRandom random = scale.createRandom("moves", 0);
        List<Integer> offices = new ArrayList<>(getOffices().subList(0, scale.getMoverCount()));
        Collections.shuffle(offices, random);
        List<PriceList> movedLists = lists.subList(0, scale.moveCount());
        Set<Integer> allLosers = new HashSet<>();
        for (PriceList list : movedLists) {
            offices.stream()
                    .filter(office -> !scale.isChain() || isInHomeRegions(list, office))
                    .limit(scale.loserCount())
                    .forEach(list.offices()::add);
            allLosers.addAll(list.offices());
            Collections.rotate(offices, scale.loserCount());
        }
        for (PriceList list : movedLists) {
            Collections.shuffle(offices, random);
            List<Integer> gainers = offices.stream()
                    .filter(office -> !list.offices().contains(office))
                    .sorted(Comparator.comparing(allLosers::contains))
                    .limit(scale.gainerCount())
                    .toList();
            moves.add(new Move(list, gainers, list.offices()));
        }
    }

    /** Each moved list of a chain starts in another pair of regions. */
    private static boolean isInHomeRegions(PriceList list, int office) {
        int pairIndex = (Scale.getRegion(office, Scale.CHAIN_REGION_COUNT) - 1) / 2;
        return pairIndex == list.id() % (Scale.CHAIN_REGION_COUNT / 2);
    }

    /** Draws lists by popularity until the office holds more than the scale's minimum of rows. */
    private void assignLists(int office) {
        SplittableRandom random = scale.createRandom("assignments", office);
        double targetRowCount = 1.05 * scale.getMinimumOfficeRowCount();
        List<PriceList> candidates = new ArrayList<>(getRegularLists());
        long priceCount = 0;
        double absentProductFraction = 1;
        // With few offices the customers alone reach the target; they count for at most half, so that lists are held.
        double customerRowCount =
                Math.min(targetRowCount / 2, scale.scaleRowCount(260e6) / (double) scale.fleetOfficeCount());
        double rowCount = customerRowCount;
        while (rowCount < targetRowCount && !candidates.isEmpty()) {
            PriceList list = candidates.remove(Zipf.drawRank(random, candidates.size(), 0.9));
            double absentFraction = absentProductFraction * (1 - (double) list.priceCount() / productCount);
            double heldProductCount = productCount * (1 - absentFraction);
            double newRowCount = customerRowCount + priceCount + list.priceCount() + heldProductCount;
            if (scale.isChain()) {
                // These rows are a small part of a large slice, but most of a store's.
                newRowCount += countReferenceRows() + estimateCatalogRows("product", heldProductCount);
            }
            if (newRowCount <= (scale.isChain() ? 1.8 : 2) * targetRowCount) {
                list.offices().add(office);
                priceCount += list.priceCount();
                absentProductFraction = absentFraction;
                rowCount = newRowCount;
            }
        }
    }

    private long countReferenceRows() {
        return TableDefinition.ALL.stream()
                .filter(table -> table.group() == TableDefinition.Group.REFERENCE)
                .mapToLong(table -> scale.scaleRowCount(table.weight()))
                .sum();
    }

    /** Returns the expected number of catalog rows that {@code rowCount} rows of {@code table} reference, also indirectly. */
    private double estimateCatalogRows(String table, double rowCount) {
        double total = 0;
        for (TableDefinition.Reference reference :
                TableDefinition.findTable(table).getReferences()) {
            TableDefinition parent = TableDefinition.findTable(reference.parent());
            if (parent.group() == TableDefinition.Group.CATALOG) {
                double parentCount = Math.max(1, scale.scaleRowCount(parent.weight()));
                double referencedCount = -parentCount * Math.expm1(-rowCount / parentCount);
                total += referencedCount + estimateCatalogRows(parent.name(), referencedCount);
            }
        }
        return total;
    }
}
