# The row count check of `ledger` ignored parked rows

**Found by** an independent reviewer of fixes (a model).

**Symptom.** `ledger` refused an offline office with a parked delete. A parked insert hid a row of a removed table, so the total was too low.

**Cause.** The check added only retained rows to the slice before it compared that with the office's count.

**Fix.** It adds the effect of each exception. An office that receives deliveries may have a later list, so the number of its exceptions is the bound.

**Test.** `LedgerReportTest.ledgerAddsExceptionsBeforeItComparesRowCounts`.
