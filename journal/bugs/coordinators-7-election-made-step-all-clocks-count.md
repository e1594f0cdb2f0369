# coordinators-7: an election made a step of all clocks count at once

**Found by** the independent test of the coordinators.

**Symptom.** All clocks were 8 days ahead for a minute. An election or a broker's restart in that minute deleted all records and offsets.

**Cause.** Expiry was limited by the latest steady clock, and a new term or process started one from the stepped wall time.

**Fix.** A steady clock belongs to a process, not to a term, and follows the [upper bound](coordinators-3-one-clock-behind-expired-new-data.md) instead of the local
clock. It starts with the process's first answer, less the step that the cluster does not follow yet. While only new processes have
reported, the leader gives no time for expiry until every running broker has reported.

**Cost.** None in normal operation. A restart of all nodes together still forgets a step; see [J40](J40-lasting-forward-step-most-clocks-slow.md).

**Test.** `ClockAgreementTest.followsAForwardStepOfAllClocksOnlyAfterMinutes`.
