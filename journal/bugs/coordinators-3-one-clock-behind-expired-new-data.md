# coordinators-3: one clock that is behind expired new data

**State:** fixed.
**Test:** `ClockAgreementTest.keepsSafeTimesIfAHostWithAWrongClockStartsAlone`

No timestamp is earlier than the [stored time](../decisions/stored-time.md), which does not jump when the clock is corrected. The rest of this file describes release 0.3.0.

**Found by** the independent test of the coordinators, and for records by those of the history (history-4) and of the clients' record (record-4).

**Symptom.** One clock was 8 days behind, and a broker's restart left two voting clocks. Offsets, transactional ids and `LogAppendTime`
records of that period expired within a minute.

**Cause.** The lower median served both for expiry and for stored times. Of two clocks it was the slow one, and it jumped forward
when the third returned.

## Fix

A stored time that protects data is never too early, and the time that expires it is never too late. The other bugs of the
cluster's time refer to this design.

- `ClockAgreement` answers with the lower and the upper median. Timestamps that protect data take the upper one. Expiry and the
  schedules of jobs take the lower one.
- Each node reports a *reference*: the last bounds that followed from two or more wall clocks, advanced by its monotonic clock.
  The references narrow the bounds of two clocks, and widen those of one. They live in the nodes, so they survive an election.
  Bounds that come from references do not replace them, because each exchange would add its delay.
- Kafka's group coordinator has one clock. It gets the upper bound, and its retention is extended by the distance to the lower one.
- Records without a timestamp get the upper bound in a flush and in key compaction. Produce accepts a timestamp that is valid for
  any time within the bounds. DescribeProducers reports the cluster's time.
- The upper bound decreases when a fast clock is corrected, so the expiry of transactional ids skips an entry with a future time.

**Failed attempts.** The first version let the leader answer from its own clock while the sender's report did not count yet, and did
not wait for reports if the other hosts' brokers were fenced. The seeded test showed an upper bound that was a day early for both.

**Cost.** Two clocks that never agreed delay expiry by their difference. A new leader with fewer than three reporting hosts gives no
time for up to 3 s while another host is known. The exchange has appended components, and both releases accept each other's.

**Still open.** A host with the only controller that starts alone has no second clock and no reference. It reads the same values whether
its clock is right or slow, so its stored times follow that clock; the only alternative is to serve nothing.
`ClockAgreementTest.storesNoEarlyTimeIfASlowHostStartsAlone` shows this, and is expected to fail.

**Tests.** `ClockAgreementTest`: `boundsTheTimeByTwoClocksAndRecoversOnceOneIsCorrected`, `ignoresAStepOfOneOfTwoClocks`,
`ignoresAWrongClockAfterTheLeadersHostHasFailed` and the seeded `containsTheTrueTimeThroughDelaysElectionsAndRestarts`.
`CoordinatorTimeTest.stampsWithTheUpperBoundAndExpiresByTheLowerOne`, `TransactionShardTest.expiresIdsBehindAnUpdateWithFutureTime`
and `RequestValidatorTest.acceptsATimestampThatIsValidForAnyTimeWithinTheBounds`.
