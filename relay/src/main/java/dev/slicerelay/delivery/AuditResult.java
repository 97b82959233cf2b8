package dev.slicerelay.delivery;

import dev.slicerelay.ledger.compare.DifferenceReport;

/** The outcome of comparing what an office really holds with its slice. */
public record AuditResult(long officeRowCount, DifferenceReport differences) {}
