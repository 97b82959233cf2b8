/**
 * An office's own writes. Applications use {@link dev.slicerelay.office.outbox.Outbox} and {@link dev.slicerelay.office.outbox.Write}.
 * The other classes send the writes to a relay; see docs/internals/outbox.md.
 */
package dev.slicerelay.office.outbox;
