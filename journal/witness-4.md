# witness-4: a scan of a cut-off owner received a deleted key's value and no tombstone

**Found by** the independent test that checks a record against the promises. Two of three brokers lost only their controllers for 65 s and kept serving.
The third compacted their partitions twice. A scan of 9 s across the end of the cut kept a deleted key, with `delete.retention.ms=20000`.

**Cause.** The fix of [history-10](history-10.md) delayed horizons only by the outages that the worker had seen.

**Fix.** The leader gives each pass the outages of all brokers (`BrokerOutages`). While a running broker has no recent clock report, no horizon
expires. Each broker also reports its latest outages, so a new leader and a restarted worker learn of it. The leader adds the age that an idle index can have.

**Cost.** For `delete.retention.ms` after an outage or an election, tombstones and markers stay longer by its duration and about 40 s.
`ExchangeTime` and the job each have an appended component, which the previous release ignores.

**Limits, by reading.** A pass on a broker of the previous release is unprotected. A new leader learns no outage of a
process that has ended. The leader notices a silence after 10 s, which matters only if `delete.retention.ms` is below about 40 s.
No fix was tried for an ended process. It needs outages in the replicated state, and therefore a new command and feature level.
A leader that assumed the worst instead would expire no horizon for `delete.retention.ms` after each election.

**Tests.** `DelayedKeyCompactionTest.keepsATombstoneForItsRetentionAfterTheOwnerWasCutOff`,
`JobTimeCheckTest.expiresNoHorizonWhileARunningBrokerIsSilent` and `learnsOfAnOutageBeforeItsTermFromTheBrokers`,
and `findings/witness/cut_owner_hides_tombstone.py`.
`JobTimeCheckTest.learnsOfTheOutageOfABrokerThatEndedBeforeItsTerm` is expected to fail: the new leader counts 11 s of an outage of 65 s.
