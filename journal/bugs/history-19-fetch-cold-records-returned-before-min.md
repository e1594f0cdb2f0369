# history-19: a Fetch of cold records returned before min_bytes

**Found by** the independent test of the history. A request for 800,000 of 1,200,000 available bytes got 300,075.

**Cause.** Any cold result completed its request, although a read ends at a WAL or at an extent that is not cached.

**Fix.** While a request is below `min_bytes`, it waits for its other partitions' reads and extends each result with a further read.
It can send what it has at any time: at `max.wait.ms`, if a further read fails, at a size limit, or once half of a budget for cold reads is in use,
so that it holds no scarce memory while it waits. Two results are not joined if key compaction has removed an abort marker between their reads.

**Cost.** Such a request holds up to 2 MiB while it waits. A `min_bytes` above that limit is not reached with cold records.

**Test.** `ColdFetchTest.waitsForMinBytesOfColdRecords` was expected to fail, and now passes.
