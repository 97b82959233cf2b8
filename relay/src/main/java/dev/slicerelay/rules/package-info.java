/**
 * The compiled rules ({@link dev.slicerelay.rules.Definition}), which the rest of a relay evaluates. The subpackages produce them, and
 * import in this order: {@code syntax} parses the rules file, {@code catalog} reads the source's tables, {@code predicate} compiles a
 * {@code where}, {@code query} evaluates slices in SQL, {@code compile} binds the file to the catalog, and {@code plan} predicts the
 * effect of a file.
 */
package dev.slicerelay.rules;
