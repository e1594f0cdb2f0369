# One module for the test tools

**Problem.** Test tooling was a fifth of the source and on every broker's class path. It had two wrappers for each client
library, five record verifiers and four sets of operations on a local cluster.

## Loading

| Option | Result |
|---|---|
| A second main jar with the tools and the emulator | Not built. The start-up cache is trained with all roles in one JVM and needs the same class path at run time, so brokers would keep the emulator |
| One main jar, and a class loader for each optional jar | Chosen. The launcher and the cache are unchanged, and `ArchiveTest` checks which jars each node has open |

The first version shipped no logging provider, because the new module inherited its test scope.

## What was merged

| Kind | Now | What remains separate, and why |
|---|---|---|
| Client layer | `tools.client` wraps Java and librdkafka once, for the load generator and the checked workload | The protocol-level load clients need event loops. Most control benchmarks time calls that only the Java client has |
| Verifiers | `TraceChecker` keeps every event. The load generator's digests also serve the failover benchmark and `VerifiedTopic` | A trace of gigabytes per second does not fit into memory, and a digest cannot check transactions. The simulation has its own reference log |
| Operations on a cluster | `ClusterHarness` serves the fault test, the failover benchmark and the failover fixture | The scenario also drives remote clusters |

The aim was to delete a third of the code, and it was missed. The duplicates were small, and most lines implement
documented commands. With the aged profile, the new faults and the new shapes, the code grew from 15,600 to about 18,500 lines.
