# Tests on a slow host

## Problem

CI failed twice on trees that had passed here. The second time, the host took about a third of the CPU time: the simulation needed 24 minutes instead of 8, the system tests 36, and six of them failed.
Eight simulation threads ran beside nine clusters for most of that time.

## What the failures were

| Test | Cause |
|---|---|
| `CephContractTest` | The product: [one timeout for 1,000 deletions](../bugs/deletion-timeout-bulk-delete-had-one-timeout.md) |
| `RollingRestartTest`, and probably `SecureSetupTest` and `AutoscaleTest` | The product: [a slow host degraded healthy brokers](../bugs/relief-1-slow-host-degrades-healthy-brokers.md) |
| `FaultRunnerTest`, a false fencing | Probably the product: [an abandoned InitProducerId](../bugs/abandoned-initialization-fences-its-retry.md) |
| `FaultRunnerTest`, a topic's creation | [The workload](../bugs/fault-test-moves-starve-its-admin-client.md) |
| `StalledProducerThreadTest` | Probably [the test](../bugs/stalled-thread-test-stops-at-wrong-response.md) |

## Options for the load

| Option | Outcome |
|---|---|
| Repeat failed tests, or raise their limits | Rejected: most of these failures were bugs |
| A lower priority for the simulation | Not tried. The host does not see a guest's priorities |
| The simulation first, on 12 threads with a larger heap | Chosen. `SimulationTest` took 88 s. `WalRecoveryFuzzTest`, then the longest at 163 s, now runs its seeds in parallel too |
| Six clusters at once instead of nine | Chosen |
| A start-up cache for the tests' nodes | Not tried. About 2,000 node processes use 9,800 of a run's 16,100 CPU seconds, so it is the next step |

The first run with both changes had 26 cores, which eight other jobs kept saturated, and so five clusters. It took 37 minutes, and one test failed, [for another reason](../bugs/differential-names-collided.md).
The two changes were not measured separately.
