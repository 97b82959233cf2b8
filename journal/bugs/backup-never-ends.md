# The documented `.backup` never ended at a busy office

**Found by** an independent tester of offices (a model): a file of 300 MB, with five updates a second.

**Cause.** SQLite's shell copies 100 pages in each read transaction, and starts again after another connection's commit.

**Fix.** The manual's command opens a read transaction first. The tester measured 1.7 s for it under the same load. The product is unchanged, so there is no test.
