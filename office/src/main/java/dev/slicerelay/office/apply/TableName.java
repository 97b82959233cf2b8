package dev.slicerelay.office.apply;

/** The name of a table in an office database. {@code namespace} is empty in SQLite. */
record TableName(String namespace, String name) {
    String toSql() {
        return (namespace.isEmpty() ? "" : SqlText.quoteName(namespace) + ".") + SqlText.quoteName(name);
    }

    @Override
    public String toString() {
        return namespace.isEmpty() || namespace.equals("public") ? name : namespace + "." + name;
    }
}
