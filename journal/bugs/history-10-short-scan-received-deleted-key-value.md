# history-10: a short scan received a deleted key's value and no tombstone

**Found by** the independent test of the history.

**Symptom.** An object store outage delayed a pass of key compaction for longer than `delete.retention.ms`. The next pass removed
the tombstone seconds after the first had removed the key's value.

**Cause.** The horizon counted from the pass's plan, but the value stays readable until its commit, and 5 s longer through a cached index.

**Fix.** The planner gives each pass a timeout. A new horizon is the [upper bound](coordinators-3-one-clock-behind-expired-new-data.md) at the pass's start, plus that
timeout, 5 s and `delete.retention.ms`. `JobTimeCheck` refuses a result with a new horizon that reaches the leader after the timeout.
The timeout grows with the partition's size and with each failure, so a slow pass commits eventually. Recording the commit's time
in the state instead would have changed the effect of a stored command.

Brokers keep their cached index while they reach no leader, so a controller outage just after a commit also prolongs the value's life.
For `delete.retention.ms` after an outage, a pass therefore subtracts its duration from the time by which horizons expire.

A worker's other times could wait through a controller outage too, which skipped `history.delete.delay.ms`. The leader now gives a job's
report the present time before it appends it, and hands out no deletion for an outdated time.

**Cost.** With default settings, tombstones and markers stay about 5 minutes longer, and 200 s more for each GB of their partition.
A pass that misses its timeout is repeated. The job and its result each have an appended component, which a leader of the previous
release ignores.

An outage that the worker did not see is [witness-4](witness-4-scan-cut-off-owner-received-deleted.md).

**Tests.** `DelayedKeyCompactionTest` and `JobTimeCheckTest`.
