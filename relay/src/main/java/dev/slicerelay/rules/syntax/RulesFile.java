package dev.slicerelay.rules.syntax;

import dev.slicerelay.model.ConfigurationException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/** A syntactically valid rules file. {@code RulesCompiler} resolves its names. */
public final class RulesFile {
    static final int MAX_BYTES = 1 << 20;

    private final String text;
    private final Name officesTable;
    private final @Nullable Name identityColumn;
    private final @Nullable Name regionColumn;
    private final List<RuleEntry> entries;
    private final List<ReferenceEntry> references;
    private final List<Exclusion> exclusions;
    private final List<RemovalLimit> removalLimits;
    private final List<CaptureMode> captureModes;
    private final List<WriteEntry> writes;

    RulesFile(
            String text,
            Name officesTable,
            @Nullable Name identityColumn,
            @Nullable Name regionColumn,
            List<RuleEntry> entries,
            List<ReferenceEntry> references,
            List<Exclusion> exclusions,
            List<RemovalLimit> removalLimits,
            List<CaptureMode> captureModes,
            List<WriteEntry> writes) {
        this.text = text;
        this.officesTable = officesTable;
        this.identityColumn = identityColumn;
        this.regionColumn = regionColumn;
        this.entries = entries;
        this.references = references;
        this.exclusions = exclusions;
        this.removalLimits = removalLimits;
        this.captureModes = captureModes;
        this.writes = writes;
    }

    /** Parses {@code text}, or throws a {@link ConfigurationException} with the line and the cause. */
    public static RulesFile parse(String text) {
        return RulesParser.parseFile(text);
    }

    /** Reads and parses a file of at most 1 MiB, in UTF-8 or in the encoding of its byte order mark, or throws {@link ConfigurationException}. */
    public static RulesFile read(Path path) {
        try (InputStream input = Files.newInputStream(path)) {
            byte[] bytes = input.readNBytes(MAX_BYTES + 1);
            if (bytes.length > MAX_BYTES) {
                throw new ConfigurationException("rules file " + path + " is larger than the limit of 1 MiB");
            }
            StringWriter text = new StringWriter();
            new YamlUnicodeReader(new ByteArrayInputStream(bytes)).transferTo(text);
            return parse(text.toString());
        } catch (NoSuchFileException e) {
            throw new ConfigurationException("rules file " + path + " does not exist", e);
        } catch (CharacterCodingException e) {
            throw new ConfigurationException("rules file " + path + " is not valid UTF-8; save it as UTF-8", e);
        } catch (IOException e) {
            throw new ConfigurationException("cannot read rules file " + path + ": " + e.getMessage(), e);
        }
    }

    /** Returns the text that was parsed. */
    public String getText() {
        return text;
    }

    /** Returns false if {@code other} has each entry of this file that selects rows or permits writes, and no further one that withholds data. */
    public boolean maySendMoreThan(RulesFile other) {
        return !other.listSelections().containsAll(listSelections())
                || !listRestrictions().containsAll(other.listRestrictions());
    }

    private Set<List<?>> listSelections() {
        Set<List<?>> selections = new HashSet<>();
        selections.add(List.of(officesTable.text()));
        entries.forEach(entry -> selections.add(List.of(
                entry.table.text(),
                entry.selectors.stream().map(SelectorEntry::listFields).collect(Collectors.toSet()),
                Where.getSql(entry.where))));
        references.stream().filter(ReferenceEntry::follows).forEach(entry -> selections.add(entry.listFields()));
        writes.forEach(entry -> selections.add(entry.listFields()));
        return selections;
    }

    private Set<List<?>> listRestrictions() {
        Set<List<?>> restrictions = new HashSet<>();
        exclusions.forEach(entry ->
                restrictions.add(List.of(entry.table.text(), entry.kind, Set.copyOf(listTexts(entry.columns)))));
        references.stream().filter(entry -> !entry.follows).forEach(entry -> restrictions.add(entry.listFields()));
        return restrictions;
    }

    private static List<String> listTexts(List<Name> names) {
        return names.stream().map(Name::text).toList();
    }

    public Name getOfficesTable() {
        return officesTable;
    }

    @Nullable
    public Name getIdentityColumn() {
        return identityColumn;
    }

    @Nullable
    public Name getRegionColumn() {
        return regionColumn;
    }

    /** Returns the columns of the offices table that no office may write. */
    public List<Name> listOfficeAttributeColumns() {
        return Stream.of(identityColumn, regionColumn).filter(Objects::nonNull).toList();
    }

    public List<RuleEntry> getEntries() {
        return entries;
    }

    public List<ReferenceEntry> getReferences() {
        return references;
    }

    public List<Exclusion> getExclusions() {
        return exclusions;
    }

    public List<CaptureMode> getCaptureModes() {
        return captureModes;
    }

    public List<RemovalLimit> getRemovalLimits() {
        return removalLimits;
    }

    public List<WriteEntry> getWrites() {
        return writes;
    }

    public int getRuleCount() {
        return entries.size();
    }

    public boolean hasWrites() {
        return !writes.isEmpty();
    }

    public enum SelectorKind {
        ALL_OFFICES,
        OFFICE_COLUMN,
        CHILD_OF,
        PARENT_OF;

        public String getKey() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** One rule, which has several {@code selectors} if they are listed under {@code all_of}. */
    public record RuleEntry(
            int line,
            Name table,
            List<SelectorEntry> selectors,
            @Nullable Where where) {}

    /**
     * One selector of a rule.
     *
     * @param argument the value of the selector's key
     * @param via empty if the selector has none
     */
    public record SelectorEntry(SelectorKind kind, Name argument, List<Name> via) {
        private List<?> listFields() {
            return List.of(kind, argument.text(), listTexts(via));
        }
    }

    /**
     * One entry under {@code references}.
     *
     * @param parent null only if {@code follows} is false
     * @param parentColumns empty for the parent's key
     */
    public record ReferenceEntry(
            int line,
            Name table,
            List<Name> columns,
            boolean follows,
            @Nullable Name parent,
            List<Name> parentColumns,
            @Nullable Where where) {
        private List<?> listFields() {
            return List.of(table.text(), formatBindingKey(), listTexts(parentColumns), Where.getSql(where));
        }

        /** Returns the name of an entry with {@code follow: false} in the bindings of its table. */
        public String formatBindingKey() {
            return formatBindingKey(listTexts(columns), parent == null ? "" : parent.text());
        }

        public static String formatBindingKey(List<String> columnNames, String parentName) {
            return "follow: false " + columnNames + " (" + parentName + ")";
        }
    }

    /** A predicate. {@code index} numbers the predicates of the file. */
    public record Where(String sql, int line, int index) {
        private static String getSql(@Nullable Where where) {
            return where == null ? "" : where.sql;
        }
    }

    public enum ExclusionKind {
        EXCLUDE,
        EXCLUDE_COLUMNS,
        INCLUDE_COLUMNS;

        public String getKey() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record Exclusion(Name table, ExclusionKind kind, List<Name> columns) {}
}
