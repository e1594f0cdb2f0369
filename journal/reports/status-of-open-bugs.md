# `status --check` in the broken state of each open bug

The check must name the problem wherever the cluster itself is broken or degraded. The evidence is of three kinds:

- **Run:** the command against separate processes. `findings/limits/status_in_broken_states.py LAUNCHER PORT DIRECTORY SCENARIO` repeats all but control-3, which used that bug's script.
- **Simulated:** the leader's answer, printed once at the end of the bug's expected-to-fail test. `ProblemFinder` makes a problem of each such answer.
- **Read:** only the code, or an existing test of the report.

| Bug | State | Evidence | The check names |
|---|---|---|---|
| J34 | A broker and the volumes are lost | Run | The unavailable partitions. For sealed tails it named nothing: see [procedures-1](../bugs/procedures-1-status-check-passed-while-wal-only.md) |
| J36 | A controller restarts beside a dead one | Run | No leader, and the controller for which the restarted one waits |
| core-7 | No leader | Run, without moves, which the check cannot see without a leader | No leader, and each missing controller |
| J51 | An outage fills the WAL | Run | The bucket, the failing uploads and the full WAL |
| J51 | Producers or transactional ids are refused | Read, and unit tests of the fix | **Nothing before.** Now the broker, for a minute after a refusal |
| services-2 | The mirror's only service fails | Run | That service, the leader that cannot serve, and the brokers |
| services-2 | The mirror is on one service, because only the leader cannot reach the other (`single-service-mirror`) | Run | **Nothing before.** Now the service that has both volumes |
| J25 | A cut divides a fleet of two | Run | **Nothing before.** Now both brokers, after 15 s |
| J25 | A client host is cut from a broker that is not evacuated | Simulated | **Nothing before.** Now the broker, after 15 s, if it has a connection to that host |
| J25 | The cut outlasts 15 minutes or an election, or the host is not sampled | Read | **Nothing.** No broker reports a host that never connected to it, or is outside its sample |
| fleet-11 | No host can attach another volume | Simulated | 10 unavailable partitions, and the WALs that upload nothing |
| fleet-12 | A full survivor in an outage | Simulated | 140 of 260 partitions unavailable |
| capacity-2 | A full state ring | Simulated | 5,440 of 10,881 unavailable |
| capacity-4 | A WAL exceeds its successor | Simulated | 256 of 5,402 unavailable |
| capacity-5 | Two stalled reloads | Simulated | 29 of 31 unavailable |
| guards-3 | The topics exceed a message | Simulated | Their size and the limit. By reading, also that no broker accepts writes |
| J17 | A job ends its brokers | Read; `KeyCompactionTest.skipsAndReportsAJobThatEndsItsWorkerTwice` passes | The job |
| J55 | Erasure misses its deadline | Simulated | That erasure has used three quarters of it |
| J55 | `max.compaction.lag.ms` is below 45 s | Read | **Nothing.** No job fails, and the record goes within 46 s |
| control-3 | A fast clock stamps records | Run | The clock, while it is wrong. By reading, **nothing** once it is corrected, although retention still waits |

## Fixes

| Gap | Fix | Tests |
|---|---|---|
| Cuts | `NetworkCutMonitor` warns of a cut that lasts 15 s between serving brokers, or between a broker and a client host that another broker reaches | `PartialNetworkFaultTest.warnsOfACutThatDividesAFleetOfTwo`, `warnsOfACutFromAClientHostBeyondTheEvacuationBudget` |
| Mirror | `MirrorStatus` has an appended component with the shared service | `VolumeProvisioningTest.reportsAMirrorOnOneOfSeveralServices` |
| Refusals | The gauge `tidelog_log_state_full` | `ProblemFinderTest`, `TransactionShardTest`, `StateCapacityTest` |

**Cost.** All three are warnings of the kind `FLEET_DEGRADED`, so the check fails in more states. A dead client behind NAT looks like a cut, as in
[detection-2](../bugs/detection-2-client-power-loss-behind-nat-evacuates.md), and causes the warning until its connections close. Refusals by the limits on groups and offsets do not set the gauge.
