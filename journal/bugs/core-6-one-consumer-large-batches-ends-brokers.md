# core-6: one consumer of large batches ends the brokers that hold their WAL

**Found by** the independent test of the core. With `memory.bytes=1536MiB`, a consumer of records of 60 MiB that were only in
the WAL ended the owner, and then its recoverer, with `OutOfMemoryError`.

**Cause.** Each WAL cached a number of segments for readers, but a frame with one large batch spans up to 64 MiB. Each read made
two copies, and nothing counted the encoded responses that waited for a peer's socket.

**Fix.** All WALs of a broker share three `LoadBudget`s, in bytes. With C as half the hot cache and at most 256 MiB:

| Purpose | Limit | Charged until |
|---|---|---|
| Readers | C / 2 | The cache and every scan have released the segment |
| Flushes | C | The flush ends. It waits only for its first segment, while it holds nothing, and shrinks to what fits |
| Recoveries | C | The scan of the data ring ends |

Each admits one reservation of any size while it is unused. They are separate because a flush keeps its segments for a whole
outage. A tail's run gives the size before the read. A read that takes over 10 s fails its WAL's loads and returns their memory,
so a hanging volume does not stop the other WALs. That timeout doubles each time.

A read makes one copy, and copies of over 8 MiB run one at a time. While 96 MiB of responses are unsent, tail reads are refused
and their callers retry.

**Cost.** Readers of more segments than the budget holds evict each other's. A flush and a reader that need one segment at the
same moment read it twice, unless the reader's load ends first.

**Tests.** `WalMemoryTest.cachesNoMoreSpanningBatchesThanTheReadersBudgetHolds` and `readsOtherWalsWhileAReadThatHoldsTheBudgetHangs`,
`RpcTest.countsALargeResponseUntilItsClientHasReadIt`, and `findings/core/large-batch-heap`. Every simulation ends with a check that
these budgets are unused.
