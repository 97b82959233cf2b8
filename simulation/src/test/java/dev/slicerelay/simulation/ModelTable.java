package dev.slicerelay.simulation;

import dev.slicerelay.closure.RandomDefinitions;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table of the source after some DDL, as a view of a table of {@link RandomDefinitions}.
 *
 * @param hasUniqueKey whether the catalog declares the base table's unique key, which holds in either case
 */
record ModelTable(Table base, String name, List<ModelColumn> columns, boolean hasUniqueKey, boolean isKeyReversed) {
    private static final int DERIVED = -1;
    private static final List<String> TYPES = List.of("character varying(9)", "text", "integer", "bigint");

    /**
     * A column of the base table or, with {@link #DERIVED}, one that no key or rule uses. Such a column has {@code
     * oldRowValue} in the rows up to {@code addedVersion}, and a hash of the row in later ones.
     */
    record ModelColumn(
            Column column,
            int baseColumn,
            long addedVersion,
            @Nullable String oldRowValue) {
        ModelColumn withColumn(Column newColumn) {
            return new ModelColumn(newColumn, baseColumn, addedVersion, oldRowValue);
        }

        ModelColumn withName(String name) {
            return withColumn(new Column(
                    column.id(), name, column.kind(), 0, column.sqlType(), column.notNull(), column.initialValue()));
        }

        @Nullable
        Object computeValue(Row baseRow) {
            if (baseColumn != DERIVED) {
                return Images.readValue(baseRow, baseColumn);
            }
            long hash = Hashing.addLong(baseRow.computeHash(), column.id()) & 3;
            boolean isOldRow = baseRow.getLong(RandomDefinitions.VERSION_COLUMN) <= addedVersion;
            return Images.parseValue(column, isOldRow ? oldRowValue : hash == 0 ? null : Long.toString(hash));
        }
    }

    static ModelTable fromBase(Table base) {
        return new ModelTable(base, base.name(), List.of(), true, false)
                .addBaseColumns(
                        IntStream.range(0, base.columns().size()).boxed().toList());
    }

    ModelTable withName(String newName) {
        return new ModelTable(base, newName, columns, hasUniqueKey, isKeyReversed);
    }

    ModelTable toggleUniqueKey() {
        return new ModelTable(base, name, columns, !hasUniqueKey, isKeyReversed);
    }

    /** Reverses the order of the primary key's columns, which changes every encoded key if it has several. */
    ModelTable reverseKey() {
        return new ModelTable(base, name, columns, hasUniqueKey, !isKeyReversed);
    }

    /** Returns the table as a definition has it if it only lists the offices. */
    ModelTable retainKey() {
        List<ModelColumn> key = List.of(columns.get(findColumn(base.keyColumns().getFirst())));
        return new ModelTable(base, name, key, false, false);
    }

    /** Appends those of {@code baseColumns} that the table lacks. */
    ModelTable addBaseColumns(List<Integer> baseColumns) {
        return editColumns(edited -> baseColumns.stream()
                .filter(column -> findColumn(column) < 0)
                .map(column -> new ModelColumn(base.columns().get(column), column, 0, null))
                .forEach(added ->
                        edited.add(added.withName(findUnusedName(added.column().name())))));
    }

    private String findUnusedName(String prefix) {
        return columns.stream().anyMatch(column -> column.column().name().equals(prefix))
                ? findUnusedName(prefix + "x")
                : prefix;
    }

    ModelTable dropBaseColumns(List<Integer> baseColumns) {
        return editColumns(edited -> edited.removeIf(column -> baseColumns.contains(column.baseColumn())));
    }

    /** Changes a derived column. Often that is the next step of adding a copy, dropping the original and renaming the copy. */
    ModelTable changeDerivedColumn(RandomGenerator random, long version) {
        List<String> names = columns.stream()
                .map(column -> column.baseColumn() == DERIVED ? column.column().name() : "")
                .toList();
        int original = names.indexOf("derived0");
        int copy = names.indexOf("copy");
        if (copy >= 0 && random.nextInt(8) > 0) {
            return original >= 0 ? editColumns(edited -> edited.remove(original)) : renameColumn(copy, "derived0");
        }
        return changeDerivedColumn(
                random, version, original >= 0 && random.nextBoolean() ? "copy" : "derived" + random.nextInt(3) / 2);
    }

    /** Adds, drops, replaces or renames a derived column, or changes its initial value. Names and ids are reused. */
    private ModelTable changeDerivedColumn(RandomGenerator random, long version, String namePrefix) {
        int id = random.nextInt(1000, 1003);
        String columnName = editColumns(edited -> edited.removeIf(column -> column.baseColumn() == DERIVED))
                .findUnusedName(namePrefix);
        int index =
                columns.stream().map(column -> column.column().id()).toList().indexOf(id);
        String initialValue = random.nextBoolean() ? null : Integer.toString(random.nextInt(1, 4));
        return switch (index < 0 ? 0 : random.nextInt(6)) {
            case 0 -> {
                int type = random.nextInt(TYPES.size());
                Column column = new Column(
                        id,
                        columnName,
                        type < 2 ? ValueKind.TEXT : ValueKind.INTEGER,
                        0,
                        TYPES.get(type),
                        false,
                        initialValue);
                ModelColumn added =
                        new ModelColumn(column, DERIVED, random.nextInt(3) == 0 ? 0 : version, initialValue);
                yield editColumns(edited -> {
                    edited.removeIf(other ->
                            other.column().id() == id || other.column().name().equals(columnName));
                    // A column at the front moves the key, foreign key and rule columns.
                    edited.add(random.nextBoolean() ? 0 : edited.size(), added);
                });
            }
            case 1 ->
                editColumns(edited -> edited.set(
                        index,
                        columns.get(index)
                                .withColumn(columns.get(index).column().withInitialValue(initialValue))));
            case 2, 3 -> renameColumn(index, columnName);
            default -> editColumns(edited -> edited.remove(index));
        };
    }

    /** Swaps the two names if another column has {@code newName}. */
    ModelTable renameColumn(int index, String newName) {
        ModelColumn renamed = columns.get(index);
        return editColumns(edited -> {
            edited.replaceAll(other -> other.column().name().equals(newName)
                    ? other.withName(renamed.column().name())
                    : other);
            edited.set(index, renamed.withName(newName));
        });
    }

    private ModelTable editColumns(Consumer<List<ModelColumn>> editor) {
        List<ModelColumn> edited = new ArrayList<>(columns);
        editor.accept(edited);
        return new ModelTable(base, name, edited, hasUniqueKey, isKeyReversed);
    }

    /** Returns the index of {@code baseColumn} in this table, or -1. */
    int findColumn(int baseColumn) {
        return columns.stream().map(ModelColumn::baseColumn).toList().indexOf(baseColumn);
    }

    List<Integer> findColumns(List<Integer> baseColumns) {
        return baseColumns.stream().map(this::findColumn).toList();
    }

    Table toTable() {
        return new Table(
                base.id(),
                base.namespace(),
                name,
                columns.stream().map(ModelColumn::column).toList(),
                findColumns(isKeyReversed ? base.keyColumns().reversed() : base.keyColumns()),
                hasUniqueKey ? List.of(findColumns(base.uniqueKeys().getFirst())) : List.of(),
                List.of());
    }

    byte[] projectImage(byte[] baseImage) {
        Row row = new RowReader(base.columns()).wrap(baseImage);
        return Images.encodeImage(columns.size(), column -> columns.get(column).computeValue(row));
    }
}
