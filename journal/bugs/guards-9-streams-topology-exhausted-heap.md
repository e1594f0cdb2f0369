# guards-9: a streams topology exhausted the heap

**Found by** the independent test of the guards. A heartbeat of 143 KB described 80 million tasks, and the broker ran out of memory.

**Cause.** Nothing bounded the product of subtopologies and partitions.

**Fix.** As for [guards-8](guards-8-kip-848-assignments-filled-heap.md), but the tasks and their standbys are counted before the assignor runs. A topology that exceeds the whole limit gets `STREAMS_INVALID_TOPOLOGY`. This
covers stored topologies too, so the loader skips none. The task offsets that members report have no record, and now count as well.

**Cost.** A topology has at most about 1.7 million tasks with 2 GiB of heap.

**Test.** `GroupLimitTest.refusesATopologyWhoseTasksExceedTheHeap`.
