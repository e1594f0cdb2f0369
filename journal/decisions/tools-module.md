# One module for the test tools

**Problem.** Test tooling was a fifth of the source and on every broker's class path. It had two wrappers for each client
library, five record verifiers and four sets of operations on a local cluster.

## Loading

| Option | Result |
|---|---|
| A second main jar with the tools and the emulator | Not built. The start-up cache is trained with all roles in one JVM and needs the same class path at run time, so brokers would keep the emulator |
| One main jar, and a class loader for each optional jar | Chosen. The launcher and the cache are unchanged, and `ArchiveTest` checks which jars each node has open |

The first version shipped no logging provider, because the new module inherited its test scope. Merging the two `fault`
commands into methods of one class was reverted, because picocli passed null for `--scope`.

## What was merged

| Kind | Now | What remains separate, and why |
|---|---|---|
| Client layer | `tools.client` wraps Java and librdkafka once, for the load generator, the control benchmark and the checked workload | The protocol-level load clients need event loops. The rebalance benchmark pauses partitions, which only the Java client's wrapper could offer |
| Generator | One `ArrivalSchedule` paces every load. The demo, the scenario, the failover benchmark and the fault test's `load` profile run `Benchmark` | The fault test's clients are scripts, each of which provokes one situation. They have no common traffic model |
| Checker | One package, with one list of violations and no dependency on other code. `DigestCheckerTest` expects the same verdict from its two methods | A trace is too large for a load, and a digest cannot check transactions. The simulation has its own reference log |
| Operations on a cluster | `ClusterHarness` serves the demo, the fault test, the failover benchmark and the failover fixture | The scenario also drives remote clusters |

## A trace for every load

The load generator could record a trace, which would leave one method of checking and delete about 300 lines. A synthetic trace of
a million records, each read by three groups in polls of one record, took 465 bytes of heap and 3.7 µs of checking per record.
The scenario at full size has 632 million records, and would need 290 GB. The digests take 40 bytes per partition and reader.

## The tests on two cores

All tests that could run there passed under `taskset -c 0,1`, except the aged fault test. Its ten nodes and its clients used both cores
completely, and clients stalled for 90 s before the first fault. A quarter of the record rate changed nothing, since most of the work
is in moves, new producers and maintenance. It passed on four cores, so CI skips it below that.

The `small` profile passed once and failed once on two cores, with slow moves and a stalled librdkafka group. At a quarter of the rate it
passed four runs of four, so CI uses that rate below four cores. The suite took 83 minutes there, without the tests that need
Ceph, an emulated guest, Kafka, Helm or a browser. The nodes' processes use most of that time. The start-up cache saved only 27% of the CPU
time of one cluster's start, and the tests do not use it.

## Size

The aim was to delete a third of the code, and it was missed. It was a wrong guess that the overlapping designs held many duplicate
lines: the second round of merging, with the schedule, the control benchmark's clients, the native calls, the load's checks and
the plots, removed only about 40. The rest implements documented commands and options. With the aged profile, the new faults and
the new shapes, the code grew from 15,600 to about 19,000 lines.
