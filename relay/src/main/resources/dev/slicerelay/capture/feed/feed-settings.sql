-- The statistics of journal segments are never current, so only these settings guarantee streaming index scans.
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SET enable_sort = off;
SET max_parallel_workers_per_gather = 0;
SET plan_cache_mode = force_generic_plan;
