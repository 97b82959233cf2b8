# A chain of 20,000 offices

## The question

Edges have only run in one process, with 58 million rows, and in tests with three of them. The profile `chain` has 400 million rows, 20 edges and 20,000 offices, of
which 4,000 are processes that also send writes. It needs about 400 GB of memory for those processes alone, so no single machine can show:

1. What breaks first while 20 edges copy their regions through an uplink of 1 Gbit/s, and 20,000 offices connect to them.
2. Which stage of a move is the longest: the closure, a relay's feeds, an edge, or 65 merges on the four cores of an office machine.
3. The lag at peak load, with half of the changes coming from offices.
