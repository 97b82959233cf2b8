/**
 * Which row is which when keys change. The store and the ledger identify a row by its key, so they see a change of the key as a delete
 * and an insert. The {@link dev.slicerelay.keys.KeyLog} keeps the link between the two, and a delivery passes it on, so that an
 * office's local data follows the row. Every link is proven by rows or change records; none is guessed from similar values.
 */
package dev.slicerelay.keys;
