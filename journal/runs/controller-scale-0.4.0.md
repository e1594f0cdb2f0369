# The controllers' idle CPU, elections and longest tasks

These figures are from a machine with 32 AMD EPYC cores, with at least three samples each.

| Local cluster with three brokers and no clients | 0.3.0 | Now |
|---|---|---|
| Cores that all three controllers use | 0.102 to 0.114 | 0.049 to 0.054 |
| From a kill of the leader until its successor serves | 0.72 to 0.83 s | 0.12 to 0.21 s |

With 120 idle brokers and 40,500 partitions, in the first minutes after their start, the leader uses 0.19 to 0.21 cores and each follower 0.035.

`bench/controller-scale.sh [PARTITIONS BROKERS JOINING_BROKERS]` runs the real leader on a simulated clock, with brokers that have no data.
It takes the fleet through a takeover, an election, a snapshot and a scale-out, and prints the CPU time of the longest task of
`controller-state` in each phase, without pauses of the collector. The default is a million partitions on 600 brokers, which 100 more join.

| Phase | Longest task in two runs, ms |
|---|---|
| Start of the controller and of 600 brokers, before any partition exists | 72, 85 |
| Steady traffic, which takes 0.3 cores | 10, 17 |
| Takeover | 47, 38 |
| Election and takeover | 49, 43 |
| Snapshot | 13, 15 |
| 100 joins | 20, 32 |

The second run had the controllers' compiler thresholds. One command is one task, so a broker with 33,000 partitions that all have new records makes each of its flushes a task of about 0.2 s.
