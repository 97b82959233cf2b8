/**
 * Applies deliveries to an office's database. The subpackages import one way:
 *
 * <ol>
 *   <li>{@code sql}: a JDBC session and SQL text.
 *   <li>{@code catalog}: the local tables and foreign keys, bound to the replicated schema.
 *   <li>{@code dialect}: what differs between databases, implemented in {@code sqlite} and {@code postgres}. The former builds on its
 *       subpackages {@code syntax}, {@code session}, {@code storage} (files, locks and the WAL), {@code values}, {@code schema} and {@code overlay}.
 *   <li>{@code strategy}: selects how a delivery is written.
 *   <li>{@code rows}: writes changes, and parks, holds or retains those that cannot be written.
 *   <li>{@code migration}: makes the local tables match a schema.
 *   <li>{@code outbox}: the tables and views of the office's own writes.
 *   <li>{@code merge}: writes a large delivery directly into SQLite's pages.
 *   <li>{@code jdbc}: transactions, reconnection and comparisons.
 * </ol>
 */
package dev.slicerelay.office.apply;
