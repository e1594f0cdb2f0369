# storage-8: a consumer of many quiet partitions read 20 to 35 KB/s

**Found by** the independent test of the storage. 2.4 MB in 6,000 partitions took 130 s.

**Cause.** Each read counted the partition's limit of 1 MiB against its session's 16 MiB, so 16 tiny extents were read in each round trip.

**Fix.** A read counts the size that the index gives, and at least 64 KiB while it runs. See [core-8](core-8-replays-waited-objects-stopped-other-consumers.md).

**Cost.** A session has up to 256 reads in the cache's queue instead of 16.

**Test.** `ColdReadBudgetTest.readsManyQuietPartitionsForOneResponse` failed before the fix.
