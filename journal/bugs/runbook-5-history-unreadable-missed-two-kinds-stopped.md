# runbook-5: `HISTORY_UNREADABLE` missed two kinds of stopped consumer

**Found by** the independent test of the documented remedies. `status --check` passed while a timestamp lookup failed at a corrupt extent, and after only the
first of a partition's two corrupt extents was restored.

**Cause.** The fix of [J29](J29-status-check-passed-while-range-unreadable.md) recorded only reads, and only the first of each partition.

**Fix.** `UnreadablePartitions` keeps a partition's last 64 distinct failed reads and lookups, and counts it until all succeed or are obsolete.

**Limit.** An older failure is forgotten, until a consumer repeats it.

**Tests.** `UnreadablePartitionsTest` and `findings/runbook/status_misses_unreadable_history.py`.
