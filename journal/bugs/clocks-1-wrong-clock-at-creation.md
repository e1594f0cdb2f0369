# clocks-1: a clock that is wrong at the first topic's creation can expire data early

**State:** fixed.
**Test:** `ClockAgreementTest.containsTheTrueTimeIfAClockIsWrongFromTheStart`

**Found by** the [check of the changed tests](../reports/changed-tests-0.4.0.md). It is a regression of the stored time. `ClockAgreementTest` had been changed to make a clock wrong only after the first topic's creation.
In the former order, 13 of 257 cases fail with one wrong host: in 3 the expiry time is a day ahead, in 5 timestamps are early, and in 5 expiry is late.
The failing seeds are 30, 34, 47, 53, 87 and 95 with default host ids, and 33 and 87 with explicit ones.

Three small changes were tried, and none was kept:

| Change | Result |
|---|---|
| Fewer than three clocks verify the time only if they are all the clocks | 6 of 100 seeds still fail, 3 with the expiry time ahead |
| The same, and a contradiction before any verification is stored | The same 6 |
| The time starts at the earliest clock, unless three are at or after the median | No seed first fails with the expiry time ahead, but 6 stamp early, and `stampsByMostClocksIfOneIsWrongFromTheStart` fails |

The third suggests that the median of the first clocks causes the early expiry, because default host ids count one host twice.
The early timestamps probably need a stored upper bound too: only the lower one survives the departure of the right hosts.

**Fix.** The stored time is an interval, which narrows only on the evidence of two machines. See [the decision](../decisions/stored-time.md#the-first-time-is-an-interval).
The seeded test now also starts at feature level 1, and requires exact times once the clock is corrected, without `confirm-time`.
