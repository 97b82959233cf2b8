# The move at full size

## The question

Release 0.3.0 moves a list in 39 s on `full-fleet`, because each office rewrites whole tables under its write lock. One machine can show
what direct writes and arrival order save at one office. It cannot show three things, which need the 54 machines of `full-fleet`:

1. Whether a relay with 400 million rows fits a plain disk of 24 GiB, and how long three of them need to load 1,500 offices.
2. Which stage is the longest once up to 11 moving offices, each with a cold cache, share four cores and one disk.
3. What a move then costs the other offices.
