# witness-4: a scan of a cut-off owner received a deleted key's value and no tombstone

**State:** fixed.
**Test:** `JobTimeCheckTest.expiresNoHorizonOfAnOutageAfterEveryNodeHasRestarted`, `JobTimeCheckTest.keepsAnObservedOutageOfTwoHoursAfterEveryNodeHasRestarted`

The outages are part of the [stored time](../decisions/stored-time.md), every pass assumes a cut that is too short to notice, and a broker of 0.2.0 can no longer run a pass. The rest of this file describes release 0.3.0.

**Found by** the independent test that checks a record against the promises. Two of three brokers lost only their controllers for 65 s and kept serving.
The third compacted their partitions twice. A scan of 9 s across the end of the cut kept a deleted key, with `delete.retention.ms=20000`.

**Cause.** The fix of [history-10](history-10-short-scan-received-deleted-key-value.md) delayed horizons only by the outages that the worker had seen.

**Fix.** The leader gives each pass the outages of all brokers (`BrokerOutages`). While a running broker has no recent clock report, no horizon
expires. Each broker also reports its latest outages, so a new leader and a restarted worker learn of it. The leader adds the age that an idle index can have.

**Cost.** For `delete.retention.ms` after an outage or an election, tombstones and markers stay longer by its duration and about 40 s.
`ExchangeTime` and the job each have an appended component, which the previous release ignores.

**A broker that has ended.** Only that broker and the former leader knew of its outage, so a new leader counted 11 s of 65 s.
The leader now returns its list of outages with the time (`OutageHistory`), and every broker and controller passes its copy to the next leader.
The time from the newest copy to the new term counts as an outage too. If no node has a copy, the leader assumes an outage of one hour.
This needs no stored command and no feature level.

An unlimited assumption was rejected: a cluster that restarts once per `delete.retention.ms` would never remove a tombstone.

It costs an appended component in `ExchangeTime` and in its answer, up to about 800 bytes in each answer. Earlier elections now stay counted, at about 11 s each.
For `delete.retention.ms` after a restart of all nodes, or after the first election of a leader of this release, tombstones and markers stay up to an hour longer.

**Limits.** Outages of over an hour count as one hour if all nodes restart together during them, or within `delete.retention.ms` afterwards.
By reading, a pass on a broker of the previous release is unprotected, and the leader notices a silence after 10 s,
which matters only if `delete.retention.ms` is below about 40 s.

**Tests.** `DelayedKeyCompactionTest.keepsATombstoneForItsRetentionAfterTheOwnerWasCutOff`, `findings/witness/cut_owner_hides_tombstone.py`, and in `JobTimeCheckTest`:
`expiresNoHorizonWhileARunningBrokerIsSilent`, `learnsOfAnOutageBeforeItsTermFromTheBrokers`, `learnsOfTheOutageOfABrokerThatEndedBeforeItsTerm`,
`countsTheTimeWithoutALeaderAfterEveryBrokerHasRestarted`, `keepsAnOutageThroughARollingRestartWithDelayedMessages` and
`assumesAnOutageOfAnHourAfterEveryNodeHasRestarted`. `learnsOfAnOutageOfTwoHoursAfterEveryNodeHasRestarted` is expected to fail.
