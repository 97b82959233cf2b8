# The fault test met a damaged file of saved pauses

The fault test failed once, with no office state in violation. It had flipped a bit in a relay's directory, and hit the new file `pauses`. The relay detected that by the checksum, used the source's pauses, and logged a warning that the test did not expect.

The relay was right. The warning joined those that the test allows after it has damaged a relay's disk, beside the one for saved credentials. No limit, seed or workload changed.

The test no longer allows any of these warnings. The [control log](control-log.md) has replaced the three files, and is saved three times, so that flipped bits lose nothing.
