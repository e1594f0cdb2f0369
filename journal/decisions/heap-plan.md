# One plan for the broker's heap

**Problem.** Each use of the heap had its own limit: partitions nearly all of it, groups 5/8, request classes a half, classic members a quarter, fetch
sessions a sixth, and so on. They added up to over twice the heap. A review found that by reading; no run had exhausted the heap in this way.

| Option | Consequence |
|---|---|
| Disjoint shares | Every documented limit would fall by more than half, although no workload reaches all at once |
| Follow the measured heap | G1's old generation includes garbage, so refusals would follow the collector's timing |
| One pool, with reserves (chosen) | Each use still reaches its limit alone, and the total is bounded |

`HeapShare` is the table of limits. `HeapPlan` sets aside 1/8 for the collector, 1/16 each for the metadata cache, the JVM and the key map of compaction, and 13% for reserves.
The remaining 56% is the pool. Partitions (4 KiB each, an estimate), connections, groups and transactional ids count against it, and so do requests, fetch sessions,
recompressed batches and classic members. While it is full, a tenant gets an eighth of its limit in each of those four, and while state alone fills it, large commits of new offsets are refused.
The total is computed only for a tenant above its reserve, so ordinary requests pay for one map update.

The key map followed `memory.bytes`, so `-Xmx2g` on a large machine allowed a map as large as the heap. It now follows the real heap. A larger configured map is
reduced rather than refused, because settings of 0.3.0 must still start.

**Not bounded.** A takeover or a new topic may bring state beyond the pool, within the registered capacities. The cluster view and followed WALs are not measured.
Direct memory and the WAL's state ring keep their separate limits. `HeapPlanTest` checks the arithmetic; no running broker was driven to a full pool.
