# reading-6: A consumer outside the hot cache reads little more than its partition receives

**State:** fixed.
**Test:** `ColdReadBudgetTest.limitsTheColdRecordsOfOnePartition`

**Found by** a review of `d57fd0fe`, and reproduced: a consumer that polls every 100 ms for 4 MiB read 7.9 MB/s of a 14 MB/s partition. With the fix of [machines-5](machines-5-lagging-consumers-catch-up-slowly.md) it read 15.5,
against 37.5 inside the hot cache.

**Cause.** A response had at most 2 MiB of cold records. The read-ahead grew only if a read's first extent was missing, not if a later one cut the result short.

**Fix.** The request's own limits apply. Its cold partitions divide them, with at least 2 MiB each. Any missing extent widens the read-ahead.

**Script.** `saturation/lagging-hot-partition.py` of the bug reports: held in 3 of 3 runs on 8 cores, at 36.6 to 37.4 MB/s.
