# tombstones-3: 64 short outages erased a long one, so tombstones could expire early

**Found by** reading, in the independent check of the fix of [witness-4](witness-4-scan-cut-off-owner-received-deleted.md). It was shown in simulated time, not on separate processes.
After an outage of two hours and 100 of 7 s, all of which ended within the window, the leader counted 955 s and a broker 448 s, of at least 7,900 s.
A pass delays its horizons by the larger value, so it could remove a tombstone that a scan of an outdated index still needed.

**Cause.** `BrokerOutages` and `SynchronizedClock` each dropped their oldest period at the 65th, whatever its length.

**Fix.** The leader merges the two adjacent periods whose span is the shortest relative to its age. A broker adds each evicted duration to one total,
which ends with the latest evicted outage. It does not report that total, because the leader already has its parts.

**Rejected,** by reasoning. Merging the two oldest periods, or the two closest, lets one period grow without limit under regular elections, and tombstones would then never expire.
The leader cannot sum durations, because brokers report each outage repeatedly.

**Cost.** The gap between merged periods counts as an outage, so tombstones and markers stay longer if such a period ended within `delete.retention.ms`. No message changed.

**Tests.** `JobTimeCheckTest.countsAnOutageThatManyShorterOnesFollowed` failed before the fix. `countsLessThanTwoWindowsAfterYearsOfDailyOutages` limits the cost.
