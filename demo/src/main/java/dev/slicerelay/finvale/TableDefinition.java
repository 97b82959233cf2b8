package dev.slicerelay.finvale;

import dev.slicerelay.testkit.Queries;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One line of {@code tables.txt}, which describes the format. {@code columns} omits the primary key. */
public record TableDefinition(String name, Group group, double weight, List<ColumnDefinition> columns) {
    /** Decides a table's row count and the offices that hold its rows. */
    public enum Group {
        REFERENCE,
        OFFICE,
        CATALOG,
        PRICING,
        CUSTOMER,
        HEAD_OFFICE
    }

    /** A column other than the primary key. */
    public sealed interface ColumnDefinition {
        String getDeclaration();
    }

    /** An indexed foreign key to the {@code id} of {@code parent}; {@code selectsRow} if a rule follows it. */
    public record Reference(String parent, boolean selectsRow) implements ColumnDefinition {
        public String getName() {
            return parent + "_id";
        }

        @Override
        public String getDeclaration() {
            return getName() + " bigint NOT NULL";
        }
    }

    record Value(String name, ValueType type) implements ColumnDefinition {
        @Override
        public String getDeclaration() {
            return name + " " + type.getDeclaration();
        }
    }

    /** All tables, parents first. */
    public static final List<TableDefinition> ALL = Queries.loadResource(TableDefinition.class, "tables.txt")
            .lines()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .map(TableDefinition::parseTable)
            .toList();

    public static TableDefinition findTable(String name) {
        return ALL.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public List<Reference> getReferences() {
        return columns.stream()
                .filter(Reference.class::isInstance)
                .map(Reference.class::cast)
                .toList();
    }

    /** Returns the CREATE TABLE statement, without keys and indexes. */
    public String formatCreateStatement() {
        return columns.stream()
                .map(ColumnDefinition::getDeclaration)
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (id bigint NOT NULL, ", ")"));
    }

    /** Returns the statements that build the primary key's index and the foreign keys' indexes. */
    public Stream<String> formatIndexStatements() {
        return Stream.concat(
                Stream.of("CREATE UNIQUE INDEX " + name + "_pkey ON " + name + " (id)"),
                getReferences().stream().map(column -> "CREATE INDEX ON " + name + " (" + column.getName() + ")"));
    }

    public String formatPrimaryKeyStatement() {
        return "ALTER TABLE " + name + " ADD PRIMARY KEY USING INDEX " + name + "_pkey";
    }

    private static TableDefinition parseTable(String line) {
        List<String> fields = List.of(line.split(" +", -1));
        return new TableDefinition(
                fields.get(0),
                Group.valueOf(fields.get(1)),
                Double.parseDouble(fields.get(2)),
                fields.stream().skip(3).map(TableDefinition::parseColumn).toList());
    }

    private static ColumnDefinition parseColumn(String field) {
        String[] parts = field.split(":", -1);
        return parts.length == 1
                ? new Reference(field.substring(1), field.startsWith("^"))
                : new Value(parts[0], ValueType.valueOf(parts[1].toUpperCase(Locale.ROOT)));
    }
}
