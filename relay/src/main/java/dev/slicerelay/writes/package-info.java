/**
 * Decides the writes of offices at the source. A relay keeps no state about them: the transaction that applies a write also records
 * its decision and its receipt, so any relay can be given any write any number of times.
 */
package dev.slicerelay.writes;
