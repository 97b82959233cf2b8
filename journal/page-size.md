# The page size of a SQLite office

Pages of 4 KiB instead of 2 shortened a snapshot of 12.8 million rows from 55.2, 57.1 and 41.8 s to 51.7, 47.6 and 37.9 s, in
alternating runs.
