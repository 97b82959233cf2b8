# One control log in place of three merges

## Problem

Credentials, pauses and rules each survived a restore in their own way: three files, three merge algorithms, and a flag by which relays told each other
that the source had lost tokens. Two known issues were gaps between them. Each change of one token also made every relay read all tokens, rewrite a file
and check every connection.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Keep every entry for ever | The simplest union, but a retired private key could never be deleted, and each rotation of the fleet adds three entries a token. |
| One entry for a token, ordered by the clock | A rotation that is requested after a restore would bring back the secret that a lost rotation had ended, and lock the office out. |
| **Compaction by key, with a version that suits each kind** | A token's version counts the steps of its rotations, and the request has its own key. A revocation is the highest version of its key, so it needs no rule of its own. |

The cursor cannot be a sequence number with an entry's id: relays return lost entries in any order, so a restored log can have the same entry at the same
number after another prefix. Each batch has a random stamp instead.

Not everything may return. A lost resume would deliver the mistake that the restore has brought back, and an office's identity describes one history's table.

Lost tokens used to wait for `accept-history`, in case the source was a staging copy. A copy gets another installation id, which already keeps relays from
returning anything, so they now return at once, and the flag is gone.

## Measurements

60,000 offices with 180,000 tokens, one relay and one office. One run of each release, one after the other, on a machine with a load average of 40 to 60. An earlier
run of the new release, under a heavier load, took up to four times as long for commands, and 47 s for the restart. So only large differences mean anything.

| | 0.3.0 | Control log |
|---|---|---|
| Relay's CPU time while idle, in 10 s | 2.4 s | 1.0 s |
| Relay's CPU time during ten revocations, with its idle use | 7.4 s in 14 s | 2.3 s in 17 s |
| Bytes that the relay wrote meanwhile | 54 MB | 0.2 MB |
| `status` | 3.1 s | 5.3 s |
| `wait` | 2.7 s | 5.4 s |
| `ADD COLUMN` on the offices table, and `wait` | 2.9 s | 8.4 s |
| Restart after a kill, until a change arrives | 12 s | 21 s |

A change costs what it changes, but reading everything costs more than before. The state of all tokens takes 0.3 to 0.8 s in SQL, and commands read it more than once. A
query that first finds the few offices with several identities took 0.4 s, and was dropped. A start reads and rewrites the whole saved log, and a change of the offices table's
columns reads all of its rows. The last three rows have not been profiled.

## What failed

The log was first saved twice. A test that flips a bit in every file then produced a warning, although no line was damaged in both. The warning now needs the same bytes
to be lost in every copy, and there are three, because two small files would lose the same line in about one of a hundred corruptions of the fault test, by estimate.

The guard for lost rules first compared only the installed rules. A relay that was down during the restore and the next `init` would then have delivered under the restored
rules while the new ones were pending.

The product did not become shorter: the log, the tracker of offices and the adapter for format 6 have about 1,500 lines more than what they replaced.
