# coordinators-1: a controller outage set the cluster's time back

**Found by** the independent test of the coordinators.

**Symptom.** With right clocks, commits of the first 2 s after an outage of 70 s were stamped 70 s early, and expired early by that much.

**Cause.** A broker's report waited for the next leader, which took it as current.

**Fix.** Each answer has the leader's monotonic time and identifies its term. The next report returns that time, advanced by the
sender's monotonic clock, which limits the report's age. `ClockReports` ignores a report of another term or one that may be over
5 s old. Within a shorter delay, the upper bound keeps its previous value or takes the late end. A broker of the previous release
returns no such time, so its report counts only if it follows a different one within 5 s. Cancelling the query would not have
helped, because a paused leader still reads it late.

**Cost.** One more exchange for each node and term.

**Tests.** `ClockAgreementTest`: `ignoresReportsThatWaitedForAnElection`, `ignoresDelayedReportsOfThePreviousRelease` and
`containsTheTrueTimeThroughDelaysElectionsAndRestarts`.
