# soak-1: A broker ran out of direct memory after 37 minutes of faults

**State:** open. Partly fixed. A second hour had no crash, but direct memory peaked at 1,062 of 1,130 MB, and its median still rose.

In [the soak test](../runs/endurance-0.4.0.md), a broker with `memory.bytes=2GiB` on 26 cores halted with `Cannot allocate segmentSizeBytes=2097152 for the hot cache`.
Its direct memory had risen from about 450 MB to the limit of 1,130 MB, and rose in the same way after the restart. No record was lost.

Netty's adaptive allocator keeps up to two chunks for each core, of up to 8 MiB each, whatever the budget. That is 436 MB here, and 1 GiB on 64 cores.
The class histograms agree: by a difference of two counts, its large chunks rose from about 23 to 58 while the memory rose by 300 MB. `JvmOptions` now limits the idle chunks to 1/16 of the direct memory.
Six minutes into a run with that limit, the broker had 23 such chunks, 13 chunks of pooled allocators and 554 MB, after a peak of 819 MB. The first run had as much at that age, so this does not yet show the gain.

A wrong guess was that blocks of the cold cache retain whole chunks. A program with a cache of 114 MB and bursts of short-lived buffers ended with these sizes:

| Allocator of the cache | 52 idle chunks | 8 |
|---|---|---|
| Adaptive | 418 MB | 284 MB |
| A pooled one of its own | 396 MB | 369 MB |

Direct memory now has [one plan](../decisions/direct-memory-plan.md). The caches yield to what the allocators retain, and an append without a segment waits, so the allocation that failed here no longer halts a broker.
The soak test has not been repeated since, so it is unknown whether the usage still rises.

To confirm the fix: `./tidelog fault-test --profile soak --duration 3660 --rate 100 --output /tmp/soak`.
