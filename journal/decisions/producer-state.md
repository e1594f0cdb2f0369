# Producer state off the heap

## The problem

A broker has 1.3 million (producer, partition) entries, and each batch looks one up. An entry took 84 bytes in an `int[]`, behind
a separate hash index, so a lookup touched three cache lines. A takeover decoded and encoded every entry twice. Eviction took half
of the largest table, which removed active producers: 120 of 120 retries were stored twice.

## Options

| Choice | Alternatives | Reason |
|---|---|---|
| One 64-byte entry in an open-addressing table | A separate index is smaller at a low load factor | One cache line per lookup that finds its first slot. Memory is 85 to 128 bytes per entry, against about 95 |
| A batch is 28 bits of count and 36 of offset | Full offsets need 84 bytes | Five batches fit. Older ones take their high bits from the newest |
| A snapshot is the entries without the empty slots | Varints took an eighth to a third of the former 84 bytes | No work per field, and no hashing until the first lookup. The cost is 83 MB for 1.3 million entries instead of 14 to 36 |
| Netty's pooled allocator, with a cleaner | Direct buffers that only the collector frees | A table that moves away is freed at once. A first growth step of 1/4 was lowered to 1/6, to keep memory within twice the entries after rounding to size classes |
| Evict from the table with the longest idle time, an eighth of that time per step | One list in order of use costs two more cache misses per batch | The order is exact to an eighth. Scans are limited to 16 MiB a second |

These are sizes and counts. The effect on CPU time and on the duration of a takeover was not measured separately. If the larger
snapshots lengthen a takeover on a slow volume, compressing them is the next step.

Committed offsets and groups use the same idea: contiguous records with a 16-byte header, overwritten in place, and an index of
positions. 100,000 records of 100 bytes take under 200 bytes each, and no heap.

## Late retries

A Java producer retries a batch at its request timeout, by which time it may have sent many others to the new owner. Searching the log
for the offset is exact, but reads without bound. The batches whose responses are lost with an owner are its last ones, so the state keeps
the 64 newest at each change of owner, which is 1.7 KB, for the retry window.

## Exceptions

Injecting an exception into an append showed that a coordinator's append did not halt the broker: it ran inside a future, which captured
the exception. The next commit then wrote the half-built entry, and the WAL could not be recovered. Halting in a later task was not enough for
the same reason. `Scheduler.runOrHalt` halts at once.
