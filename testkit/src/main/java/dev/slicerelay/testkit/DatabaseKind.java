package dev.slicerelay.testkit;

/** The kinds of office database. */
public enum DatabaseKind {
    SQLITE,
    POSTGRESQL
}
