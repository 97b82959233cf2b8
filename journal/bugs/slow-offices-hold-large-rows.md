# Slow offices with a large row stopped a healthy office

**Found by** an independent tester of the relay (a model). Three offices at 256 kbit/s received a row of 8 MB, and a fourth then lacked a row of 300 kB after 65 seconds.

**Cause.** A transfer held its share of the large-row budget until its link had taken the whole row, and all transfers wait in one queue for that budget.

**Fix.** A link moves a chunk above 512 KiB to a temporary file and sends it in blocks, so the budget covers only the encoding. Links share the file of an equal payload. Otherwise a row of 50 MB for 1,500 offices would take 75 GB of disk.

Separate queues for fast and slow links would still block one slow office behind the others. Encoding the row again for each block would cost its whole size each time.

**Test.** `LargeRowsTest.slowOfficesWithLargeRowsDelayNoOtherOffice`, `PayloadFilesTest`.
