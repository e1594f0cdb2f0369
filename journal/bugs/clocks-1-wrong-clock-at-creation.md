# clocks-1: a clock that is wrong at the first topic's creation can expire data early

**State:** open.
**Test:** None yet

**Found by** the [check of the changed tests](../reports/changed-tests-0.4.0.md). It is a regression of the stored time. `ClockAgreementTest` had been changed to make a clock wrong only after the first topic's creation.
In the former order, 13 of 257 cases fail with one wrong host: in 3 the expiry time is a day ahead, in 5 timestamps are early, and in 5 expiry is late.
The failing seeds are 30, 34, 47, 53, 87 and 95 with default host ids, and 33 and 87 with explicit ones.
