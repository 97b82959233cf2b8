package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.SourceReceipts;
import dev.slicerelay.rules.catalog.TableIdentity.QualifiedName;
import dev.slicerelay.rules.syntax.CaptureMode;
import dev.slicerelay.rules.syntax.RemovalLimit;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.rules.syntax.WriteEntry;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The relations from which {@link CatalogReader} starts, so that the cost of a compilation does not depend on the source's other
 * tables. A superset is harmless.
 */
public final class CatalogScope {
    private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<Long> relationIds = new HashSet<>();

    public void addRelationId(long relationId) {
        relationIds.add(relationId);
    }

    /** Adds the relation with {@code name}, with or without its schema. */
    public void addName(String name) {
        names.add(name);
    }

    /** Adds the relations that {@code file} names. */
    public CatalogScope addRules(RulesFile file) {
        Stream.of(
                        Stream.of(file.getOfficesTable()),
                        file.getEntries().stream()
                                .flatMap(entry -> Stream.concat(
                                        Stream.of(entry.table()),
                                        entry.selectors().stream().map(RulesFile.SelectorEntry::argument))),
                        file.getReferences().stream()
                                .flatMap(entry ->
                                        Stream.concat(Stream.of(entry.table()), Stream.ofNullable(entry.parent()))),
                        file.getExclusions().stream().map(RulesFile.Exclusion::table),
                        file.getWrites().stream()
                                .flatMap(entry -> entry instanceof WriteEntry.TableEntry table
                                        ? Stream.of(table.table())
                                        : Stream.empty()),
                        file.getRemovalLimits().stream().map(RemovalLimit::getTable),
                        file.getCaptureModes().stream().map(CaptureMode::table))
                .flatMap(tableNames -> tableNames)
                .forEach(name -> names.add(name.text()));
        if (file.hasWrites()) {
            names.add(SourceReceipts.QUALIFIED_NAME);
        }
        return this;
    }

    public static CatalogScope fromSchema(Schema schema) {
        CatalogScope scope = new CatalogScope();
        schema.tables().forEach(table -> scope.names.add(table.getDisplayName()));
        return scope;
    }

    long[] listRelationIds() {
        return relationIds.stream().mapToLong(Long::longValue).toArray();
    }

    /** Returns, in lower case, each ASCII name that a relation in this scope can have within its schema. Either name may have a dot. */
    String[] listAsciiNames() {
        return names.stream()
                .map(name -> name.codePoints()
                        .mapToObj(character ->
                                Character.toString(Character.toLowerCase(Character.toUpperCase(character))))
                        .collect(Collectors.joining()))
                .flatMap(name -> IntStream.range(0, name.length())
                        .filter(index -> index == 0 || name.charAt(index - 1) == '.')
                        .mapToObj(name::substring))
                .filter(name -> name.chars().allMatch(character -> character >= ' ' && character <= '~'))
                .toArray(String[]::new);
    }

    boolean containsRelation(long relationId, QualifiedName name) {
        return relationIds.contains(relationId)
                || names.contains(name.formatDisplayName())
                || names.contains(name.formatQualifiedName());
    }
}
