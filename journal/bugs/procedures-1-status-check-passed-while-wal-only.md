# procedures-1: `status --check` passed while a WAL with only sealed tails was unreadable

**Found by** the independent test of the operator's procedures. A broker died after its partition had moved and before the upload, and its volume
was lost. A consumer received 0 of 2,000 records, and the check exited with 0.

**Cause.** Only partitions without an owner counted as unavailable.

**Fix.** A WAL with sealed tails that awaits its recovery or has no holder is `PARTITIONS_UNAVAILABLE`. A volume can also become unreadable for a live
writer, or after a recovery has committed its end. The leader's `UploadMonitor` therefore warns of any WAL without appends whose sealed tails have had no flush for 30 s.

`UPLOADS_FAILING` had a similar gap: it took the backlog from the leader, which reports 0 after an election. It now uses the broker's metric.

**Cost.** An outage of the object store adds that warning after a takeover. An election restarts the 30 s.

**Tests.** `ProblemFinderTest`, `UploadMonitorTest` and `findings/procedures/status_misses_lost_wal.py`.
