/**
 * The control log: tokens, revocations, certificates, pauses, rule revisions and office identities.
 *
 * <p>The log is a set of {@link dev.slicerelay.control.ControlEntry entries}. The source and every relay hold a copy, and copies merge by
 * union, so what any of them has seen survives a restore of the source. This package moves and merges entries. The packages that append
 * them define their values.
 */
package dev.slicerelay.control;
