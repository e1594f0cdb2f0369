# J40: a lasting forward step of most clocks, and a slow broker's INVALID_TIMESTAMP

**State:** fixed for steps of over an hour.
**Test:** `ClockAgreementTest.expiresNothingEarlyAfterALastingStepOfAllClocks`

The [stored time](../decisions/stored-time.md) follows a step of over an hour only after `tidelog confirm-time`. The rest of this file describes release 0.3.0.

**Found by** the fault test's clock faults and by reading. Both were documented as limits.

## A broker over an hour behind rejected records: fixed

It validated timestamps by its own clock until its first agreement, and by the earlier of two clocks afterwards. It now
[registers only with the cluster's time](coordinators-17-broker-without-cluster-time-became-coordinator.md), and accepts a timestamp that is valid for any time within the
[bounds](coordinators-3-one-clock-behind-expired-new-data.md).

**Tests.** `ClockAgreementTest.synchronizesABrokerBeforeItRegistersWhileTheOthersAreUnreachable` and
`RequestValidatorTest.acceptsATimestampThatIsValidForAnyTimeWithinTheBounds`.

## Most clocks stay ahead for over 5 to 10 minutes: open

Expiry then follows them, and deletes records and offsets early by the step.

No rule over the nodes' clocks prevents this and keeps retention. Take two runs: in one, all clocks are right and step 8 days ahead;
in the other, all are 8 days behind and are corrected. Every node reads the same values in both. In the second, records with
right producer timestamps are due, and a cluster that ignored the step would keep them, and miss their erasure, for 8 more days.
Likewise, a restart of all nodes after the step reads the same as 8 days without power. Telling them apart needs a trusted time
source or an operator's confirmation, which would be a new feature.

**Test.** `ClockAgreementTest.expiresNothingEarlyAfterALastingStepOfAllClocks`, which is expected to fail.

## Steps of under an hour, with the stored time: open

The stored time follows them at a tenth of monotonic time, so data expires early by at most the step.

No stored format prevents that. Stop all nodes for 50 minutes; or restart them at once with all clocks 50 minutes ahead. The disks, the bucket and the clocks read the same, and monotonic clocks start anew.
Ignoring the difference in the second run means ignoring it in the first, so each stop would delay retention and erasure for good, until an operator confirmed the time.
A step that running nodes observe could be ignored, but only until the next such restart, and it equals the correction of clocks that were behind.

**Expected-to-fail test:** `ClockAgreementTest.expiresNothingEarlyAfterAStepOfAllClocksByUnderAnHour`.
