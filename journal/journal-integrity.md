# Lost and pinned journal records

## A journal that someone else has emptied

Readers took the existence of their horizon as proof that its records existed. An administrator's `TRUNCATE` leaves the horizons.

| Option | Result |
|---|---|
| Record each segment's file node | Misses `DELETE`, and rebuilds after `VACUUM FULL` |
| Triggers on the segments | The migration would block writers to create them |
| Count the records of each horizon | No horizon exists for changes made while the relays are down |
| A marker row in each segment | Chosen: four index look-ups for each read. It misses a `DELETE` of selected records. |

The first relay that misses a marker replaces all horizons by one, so the others find an ordinary gap. The first version
checked markers in the poll's snapshot. A poll that waited for a relay's own truncation can then see no marker, and a test
found an extra horizon. The check now locks the segments before it takes its snapshot.

## Leases

A lease was renewed for as long as the relay reported something, and a relay with a failing disk reported its old checkpoint
after every batch. More states in the relay would have covered that case and a hung read, but not a relay that is merely
slow. The source now computes the expiry from the age of the first horizon after the leased one, which covers all three.
A table copy that makes progress is exempt, or a rebuild longer than the retention would repeat without end. The price: a
relay that needs longer than the retention for one batch rebuilds.

`pg_dump` locks the segments while horizons are still pruned, so the oldest horizon gave no age. Relays now record when each
segment came into use, to within 5 s.
