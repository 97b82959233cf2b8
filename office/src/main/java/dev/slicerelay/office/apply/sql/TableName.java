package dev.slicerelay.office.apply.sql;

/** The name of a table in an office database. {@code namespace} is empty in SQLite. */
public record TableName(String namespace, String name) {
    public String toSql() {
        return (namespace.isEmpty() ? "" : SqlText.quoteName(namespace) + ".") + SqlText.quoteName(name);
    }

    @Override
    public String toString() {
        return namespace.isEmpty() || namespace.equals("public") ? name : namespace + "." + name;
    }
}
