package dev.slicerelay.finvale;

/** The names of the tablespaces that receive the generated tables and their indexes. */
public record Tablespaces(String tables, String indexes) {
    public static final Tablespaces DEFAULT = new Tablespaces("pg_default", "pg_default");
}
