# Measurements that the design started from

Short prototypes on shared 8-core AMD EPYC machines with PostgreSQL 15 and Java 25, made before this code existed. They
show proportions, not what the product does.

| Question | Result | Consequence |
|---|---|---|
| Can a sequence number be the journal's cursor? | With one transaction open for 29 s at 12,000 changes/s, it would have skipped 23,475 and 100,696 of about 356,000 records in two runs. Snapshot horizons read each once, with p99 21–47 ms from write to horizon. | Horizons |
| What does a trigger cost on durable single-row updates from 192 clients? | None: 22.5–26.7k/s. Text image: 17.8–19.9k. With pinned settings: 14.8–16.0k. JSON: 16.1–17.8k. | Keys had to be measured too: [capture-format.md](capture-format.md) |
| How should closure store membership? | One move of 300,000 rows for 240 offices: arrays of office sets 0.25–0.44 s, counts per (row, office) 18.6 s, RocksDB 3.8–6.7 s for the reads alone. | Primitive arrays and office sets |
| How fast does SQLite load through JDBC? | 400k rows/s at a row per statement, 540–650k at 50, 245–345k with an index and the commit. | The office bounds the main number |
| What limits 200 offices on one machine? | Page writes: 311 MB/s with 4 KiB pages and a commit per 25 ms, and falling behind. | Deliveries are paced |
