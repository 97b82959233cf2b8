# A restore left the source without a certificate

**Found by** an independent tester of the operator's tools (a model). After a restore from before `certificate retire`, `accept-history --dry-run` and
`token list` failed with `NoSuchElementException`, so the lost rows could not be listed.

**Cause.** Relays repeat a retirement at once, but restored the newer certificate only after `accept-history`.

**Fix.** A relay that removes the source's last certificate stores the current one in the same transaction. Keeping the retired one would not help,
since relays no longer serve it.

**Test.** `CredentialRestoreTest.commandsWorkAfterRestoreOfRetiredCertificate`.
