# control-3: a fast clock sets LogAppendTime ahead after a full stop (open)

**State:** fixed, with an open remainder.
**Test:** `ClockAgreementTest.storesNoFutureTimeIfAFastBrokerStartsBeforeTheOthers`

The [stored time](../decisions/stored-time.md) decides between the two clocks. After a stop of over an hour it agrees with neither, and the later one still counts, which keeps the data. The rest of this file describes release 0.3.0.

**Found by** the independent test of the fix of [coordinators-3](coordinators-3-one-clock-behind-expired-new-data.md), which caused it.

**Symptom.** After a stop of all nodes, the controller and a broker that was 8 days ahead started before the other two brokers. A record
written then was stamped 8 days ahead, as were its partition's later records, and retention removed none of them.

**Cause.** Two clocks without references give their later time as the upper bound. `LogAppendTime` takes that bound, is stored, and never
decreases under one leader.

**Why it is open.** In a second run, the broker is right, the controller is 8 days behind, and the stop lasted 8 days longer. Both nodes
read the same clocks and the same stored state as in the first. A timestamp that is right in one run is wrong by 8 days in the other,
and an early one deletes the record early. So no choice of a timestamp is right in both.

**Failed attempts.**

- Taking the earlier clock while a host is missing passed this bug's test, but stored times 8 days early in
  `storesNoEarlyTimeIfASlowControllerStartsWithOneOfThreeBrokers`. That is coordinators-3 again, which loses data and is worse.
- Giving no time until a third host reports left the right broker of that test without a time, so it could not register. One wrong clock
  and one failed controller's machine would then stop all topics without limit, to avoid late retention. A timeout only postpones the choice.

**Test.** `ClockAgreementTest.storesNoFutureTimeIfAFastBrokerStartsBeforeTheOthers`, which is expected to fail.

**What remains with the stored time.** After a stop of over an hour, two clocks that are both ahead of the stored time give the same two runs as above, so the proof still holds for that case alone.
It loses nothing: `LogAppendTime` is late, as that of a Kafka broker with the same clock, and `status` names the clock.

The same holds if all clocks are ahead, in any format: a restart with all clocks 8 days ahead reads as a stop of 8 days. Stamping the stored time would be right in the first run.
In the second it would stamp new records 8 days early, and `confirm-time` would then delete them early, which is worse than keeping them longer.

**Expected-to-fail test:** `ClockAgreementTest.storesNoFutureTimeIfAllClocksAreAheadAfterAStop`.
