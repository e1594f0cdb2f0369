# core-10: each WAL that is replaced during an object store outage keeps a quarter of the hot cache

**Found by** the independent test of the core. After seven failed writes in one outage, the broker ran out of direct memory.

**Cause.** A retired WAL frees only uploaded segments, and each new WAL was guaranteed a quarter of the budget. The flush of each
retired WAL also retained its segments for the whole outage.

**Fix.** The quarter is granted once per broker; later WALs keep two segments. A retired WAL's cache may be the only readable copy, so
it is evicted only when all caches reach 1.5 times the budget, first from the WALs whose upload needs their volume anyway. No flush
starts while other flushes retain over three quarters of the budget.

**Cost.** After several replacements in one outage, tail consumers have only two segments of cache until the uploads resume.

**Tests.** `WalMemoryTest.keepsTheHotCachesOfAllRetiredWalsWithinOneLimit` and `limitsTheHotSegmentsThatTheFlushesOfRetiredWalsRetain`, and
`findings/core/retired-wal-memory`.
