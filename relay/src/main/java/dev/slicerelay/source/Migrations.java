package dev.slicerelay.source;

import java.util.List;

/**
 * The numbered migrations of the schema {@code slicerelay}, which create and change its tables. Those of a released format never change.
 * Each script is idempotent and keeps existing rows, because all of them also run on the empty tables of a schema-only dump.
 */
public final class Migrations {
    /** The oldest format that the first migration accepts. */
    public static final int OLDEST_VERSION = 3;

    private record Migration(int version, String name) {}

    private static final List<Migration> MIGRATIONS = List.of(
            new Migration(6, "capture"),
            new Migration(6, "activation"),
            new Migration(6, "security"),
            new Migration(6, "state"),
            new Migration(6, "offices"),
            new Migration(7, "capture"),
            new Migration(7, "control"),
            new Migration(7, "moves"),
            new Migration(7, "writes"),
            new Migration(7, "declarations"));

    private Migrations() {}

    /** Returns the scripts that lead from {@code version}, which is 0 without an installation, to {@link SourceFormat#CURRENT}. */
    public static List<String> listScripts(int version) {
        return MIGRATIONS.stream()
                .filter(migration -> migration.version() > version)
                .map(migration -> Sql.getResource(
                        Migrations.class, "migrations/" + migration.version() + "/" + migration.name() + ".sql"))
                .map(script -> script.replace("{format_6_entries}", getFormat6Entries()))
                .toList();
    }

    /** Returns a query that presents the tables of format 6 as entries of the control log. */
    public static String getFormat6Entries() {
        return Sql.getResource(Migrations.class, "migrations/6/control-entries.sql");
    }
}
