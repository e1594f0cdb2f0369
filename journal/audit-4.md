# audit-4: a takeover makes idle producers look active

**Found by** the independent test with recorded clients. After its owner was killed, a partition's DescribeProducers advanced an idle producer's `lastTimestamp` by 40.5 s.

**Cause.** Only snapshots store a partition's time, and `TailReplay` gives every later batch the time of the last snapshot.

**Open.** No fix was tried.

**Expected failure.** `findings/audit/takeover_resets_last_timestamp.py`.
