# Moves, read-only roles, and the console of a large fleet

## Recording moves

**Problem.** Only the logs at each branch explained a slow move, and a short one left no trace in the console.

| Option | Result |
|---|---|
| Record only acknowledged deliveries | Not built: it cannot name an offline office that still waits. |
| Ask the relays' memory | Not built: it is lost at a restart, and needs a path to each edge. |
| Store each large horizon's offices, and each large delivery's times, and join them when reading | Chosen. Edges already publish state through the same interface. |

The relay alone cannot tell transfer from apply, because the link still holds chunks when it sends Commit. So the office reports its own time.
A delivery only adds an element to a queue. The cost of counting a move's rows on the publisher's thread has not been measured.

## Read-only roles

Grants on the schema `slicerelay` cannot hide a part of a stored report, and would expose its functions and whatever default privileges have granted.
So `grant` generates one function for each statement of the three commands, from the same SQL files, in a schema of its own.

The first plan let such a role append a horizon through a function. A session that left that uncommitted would make every relay wait. Its `wait`
therefore polls for a relay's horizon that covers its snapshot.

## A large fleet

Single runs on four cores of a machine with a load average of 25 to 48. There were 60,000 offices and 180,000 tokens. All sessions but one were
copies of its row in `office_state`.

| Measure | Before | After |
|---|---|---|
| `/metrics` | 25 MB, with 60,000 devices | 6 KB with a healthy fleet |
| `/api/fleet` | 22 MB, with 60,000 devices | 134 KB |
| First start of a relay | not ready after 120 s | 20 s |
| `status`, `wait` | not measured with these sessions | 22 to 28 s, of which the two queries take 6.8 s and garbage collection 3.3 s |

The start waited for the saved control log. `Files.write` with the option `SYNC` writes 8 KiB at a time, so each of three copies of 88 MB was
synced 10,000 times. It is now synced once.

With 20,000 offices and the final code, `status` and `wait` each took 2.2 to 2.4 s, and `/api/fleet` 0.06 s for 128 KB.

Since the larger run, reports are parsed in parallel, and `moves` reads only its own offices. `status` and `wait` still read every session. Going further
needs the states and totals to be computed in SQL, from columns instead of JSON.

A later profile at 60,000 offices of three devices found no single cause. `status` took 27 s on four cores of an overloaded machine. The token query took 2.5 s of
the source's CPU time, and the session query 1.6 s. The command took 12 s of CPU time with 630 MB of heap, spent 5 s in garbage collection, and had
two fifths of its samples in parsing the reports. A window in place of `DISTINCT ON` avoided a sort of 117 MB on disk and saved 0.6 s. It was dropped, because
the planner then expects 900 rows instead of 180,000, and another query joins that result.

## The console's plot of rows

Two short moves left no trace in it. A relay published the rate of its last second, the console read that every two seconds, and it
left out the edges. Rates now cover three seconds, and include the edges.
