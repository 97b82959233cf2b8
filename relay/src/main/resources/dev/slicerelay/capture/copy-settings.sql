SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0
