package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.office.apply.catalog.BoundTable.ChildLink;
import dev.slicerelay.office.apply.catalog.BoundTable.Referrer;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the lookups that together find each child of a replicated row under one foreign key that only the office has. */
final class LocalChildLinks {
    private final LocalForeignKey key;
    private final LocalTable child;
    private final BoundTable parent;
    private final Referrer referrer;
    private final String outputs;
    private final RowMapper<String> labelMapper;

    /** {@code boundChild} is the replicated table that has the rows of {@code child}, or null if those are local. */
    LocalChildLinks(
            ValueCodec codec,
            LocalForeignKey key,
            LocalTable child,
            @Nullable BoundTable boundChild,
            BoundTable parent) {
        this.key = key;
        this.child = child;
        this.parent = parent;
        if (boundChild == null) {
            referrer = Referrer.LOCAL_TABLE;
            List<String> labelColumns = child.getPrimaryKey().isEmpty() ? key.childColumns() : child.getPrimaryKey();
            outputs = SqlText.joinEach(labelColumns, ", ", column -> "c." + SqlText.quoteName(column));
            labelMapper = result -> {
                List<String> values = new ArrayList<>();
                for (int column = 1; column <= labelColumns.size(); column++) {
                    values.add(result.getString(column));
                }
                return Labels.formatLabel(child.name().toString(), values);
            };
        } else {
            referrer = boundChild.findColumns(key.childColumns()).contains(-1)
                    ? Referrer.LOCAL_COLUMN
                    : Referrer.REPLICATED_COLUMNS;
            List<Integer> childKey = boundChild.getTable().keyColumns();
            outputs = SqlText.joinEach(
                    boundChild.matchColumns(childKey),
                    ", ",
                    match -> codec.formatOutput(match.valueColumn(), "c." + match.expression()));
            RowMapper<byte[]> keyDecoder = codec.createDecoder(boundChild.getSchema(), boundChild.getIndex(), childKey);
            labelMapper = result -> Labels.formatLabel(boundChild.getTable(), keyDecoder.mapRow(result));
        }
    }

    List<ChildLink> listLinks() {
        List<Integer> referenced = parent.findColumns(key.parentColumns());
        // Images do not have the value of a local column, so its children are found by the parent's key.
        List<Integer> columns = referenced.contains(-1) ? parent.getTable().keyColumns() : referenced;
        boolean isKey = ForeignKeyBinder.isKey(parent, columns);
        boolean mayDiffer = mayCompareDifferently();
        // Only a SQLite table has a definition.
        boolean isSqlite = !child.definition().isEmpty();
        boolean isPartition =
                !isSqlite && !key.parent().equals(parent.getLocal().name());
        List<ChildLink> links = new ArrayList<>();
        if (referenced.contains(-1) || isPartition || (mayDiffer && (isKey || !(isSqlite || key.defersUpdate())))) {
            links.add(createJoinLink(key.formatJoin("c"), columns));
        } else {
            List<Lookup.Match> matches =
                    ForeignKeyBinder.matchLocalColumns(child, "c.", key.childColumns(), parent, columns);
            links.add(createLink(formatChild(), matches, columns, key.defersUpdate()));
            if (mayDiffer && !isSqlite) {
                links.add(createJoinLink(key.formatJoin("c"), parent.getTable().keyColumns()));
            }
        }
        if (mayDiffer && isSqlite) {
            listIndirectJoins(!isKey).forEach(condition -> links.add(createJoinLink(condition, columns)));
        }
        return links;
    }

    /** A foreign key does not apply to the tables that inherit from its own. */
    private String formatChild() {
        return child.formatRowSource() + " c";
    }

    /** Compares as the database does, also where the types differ. It reads the old parent, so it is never deferred. */
    private ChildLink createJoinLink(String condition, List<Integer> columns) {
        // The referenced values may be unique only within a partition.
        List<Integer> matched = Stream.concat(parent.getTable().keyColumns().stream(), columns.stream())
                .distinct()
                .toList();
        return createLink(
                formatChild() + " JOIN "
                        + (key.parent().equals(parent.getLocal().name())
                                ? parent.getRowSource()
                                : key.parent().toSql()) + " p ON " + condition,
                ForeignKeyBinder.matchLocalColumns(
                        parent.getLocal(), "p.", SqlText.getColumnNames(parent.getTable(), matched), parent, matched),
                columns,
                false);
    }

    private ChildLink createLink(String from, List<Lookup.Match> matches, List<Integer> columns, boolean defersUpdate) {
        return new ChildLink(
                null,
                referrer,
                new Lookup(outputs, from, matches, false),
                labelMapper,
                ForeignKeyBinder.createSuccessorLookup(parent, columns),
                false,
                defersUpdate);
    }

    /** Returns the conditions that find the children which the first lookup misses in SQLite. */
    private List<String> listIndirectJoins(boolean isLookupByValue) {
        List<String> conditions = new ArrayList<>();
        List<String> directMatches = new ArrayList<>();
        for (int index = 0; index < key.childColumns().size(); index++) {
            String childName = key.childColumns().get(index);
            String parentName = key.parentColumns().get(index);
            String childValue = "c." + SqlText.quoteName(childName);
            directMatches.add(childValue + " = +p." + SqlText.quoteName(parentName));
            if (parent.getLocal().getColumn(parentName).type().matches("(?is).*(CHAR|CLOB|TEXT).*")
                    && child.getColumn(childName).type().matches("(?is)|ANY|.*BLOB.*")) {
                // A comparison of these two columns converts neither. Only numbers sort before the empty text.
                conditions.add(key.formatJoin("+c") + " AND " + childValue + " < ''");
            }
        }
        if (isLookupByValue) {
            conditions.add(key.formatJoin("c") + " AND NOT (" + String.join(" AND ", directMatches) + ")");
        }
        return conditions;
    }

    /** SQLite matches a child by its parent's affinity and collation. A column's type does not include its collation. */
    private boolean mayCompareDifferently() {
        return hasDifferentTypes()
                || key.operandSuffixes().stream().anyMatch(suffix -> suffix.contains("COLLATE"))
                || (child.definition() + parent.getLocal().definition())
                        .toUpperCase(Locale.ROOT)
                        .contains("COLLATE");
    }

    private boolean hasDifferentTypes() {
        return IntStream.range(0, key.childColumns().size())
                .anyMatch(index -> !child.getColumn(key.childColumns().get(index))
                        .type()
                        .equalsIgnoreCase(parent.getLocal()
                                .getColumn(key.parentColumns().get(index))
                                .type()));
    }
}
