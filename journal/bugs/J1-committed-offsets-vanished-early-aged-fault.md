# J1: committed offsets vanished early in the aged fault test

**Found by** the aged fault test with seed 51, at `4a90b39`.

**Symptom.** An idle group committed at 49.7 s, and its offsets were absent at 160.6 s, with a retention of 120 s.

**Cause.** Probably [coordinators-1](coordinators-1-controller-outage-set-cluster-time-back.md): the commit preceded the three faults of the brokers' and controllers' clocks,
and 9 s without an answering leader just before it would give this result. The run's logs were not kept, so this is not proven.

**Fix and cost.** Those of coordinators-1 and [coordinators-3](coordinators-3-one-clock-behind-expired-new-data.md).

**Rerun.** `./tidelog fault-test --profile aged --seed 51 --duration 600 --faults 1` ran once at `05552f50`, and found no violation
in 377 faults, 91,252 acknowledged offset commits and 43 expiries of offsets. It had the same three clock faults, at 58, 89 and 102 s.
A seed does not fix the processes' timing, and the failure was seen only once, so one pass is weak evidence.

**Test.** `ClockAgreementTest.ignoresReportsThatWaitedForAnElection`.
