# Recorded clients under faults, and the upgrade from 0.4.0 (commit 97e0a498)

The tester was a model. Twelve to fourteen nodes and all clients shared four saturated cores, with about 1% of steal time where it was sampled. No time limit below W10's 90 s was therefore checked.
Recorded nodes ran with the C1 compiler. Runs 1 to 4 used a variant of the recorder with kafka-python, ACL changes and disks in memory, which is not in the project. Run 5 used the project's.

No acknowledged record or position was lost, and no node of this commit gave a wrong answer.

## The upgrade's stale high watermarks come from 0.4.0

The checker now names the node and the release behind each violation.

| Upgrade | Readers of 0.4.0 | Homes of 0.4.0 | Nodes of this commit |
|---|---|---|---|
| Run 1, with the earlier requests for one partition | 3 | 0 | 0 |
| Run 4, which adds Fetch requests for many partitions | 115, of which 4 were -1 | 1,982 | 0 |

These are [checker-5](../bugs/checker-5-reader-reports-stale-high-watermark.md) and [homes-6](../bugs/homes-6-empty-fetch-repeats-high-watermark.md): that release answers from what an owner said earlier.
They end with each node's upgrade, also while it forwards to owners of 0.4.0. The record of the [earlier run](rebalancing-after-the-speed-changes.md) is gone, so its other 19 can only be assumed to be the same.

## chronicle-1: a broker that has just restarted is fenced as starved

No recovery exceeded 90 s, also after the earlier run's last faults. Four took 36 to 38 s, and each was this bug. It is a new trigger of rebalancing-1.
It may explain the earlier run's failed `status --check`, but that run's lagging consumers did not reappear.

- **Promise.** M9 (an overload of all brokers alike moves nothing), M26 and M20.
- **Trigger.** All brokers share saturated cores, and one restarts.
- **Effect.** 10 to 25 s later it is evacuated for `SLOW_REQUESTS`. It closes all connections, and fails `/health` for 20 s. A repetition doubles that time, so one broker was evacuated for 60 of 64 s.
- **Cause, by reading.** A cold JVM's log thread is always runnable, so it meets `CongestionDetector.isDelayedByStarvation` where warm brokers on the same cores do not. `DegradationManager.needsTakeover` does not exempt a new registration.
- **Script.** `restarted-broker-is-evacuated.py`, with default JVM options. It is not in the project, and was not run on 0.4.0.

| Run | Evacuated |
|---|---|
| 14 or 24 busy loops, two planned restarts | 2 of 2 runs |
| 4 busy loops and a second cluster | 0 of 1 |
| Control: 14 busy loops, no restart | 0 of 1, and no weight changed |
| The recorded runs | After 4 of 27 restarts |

## What held

| Run | Cluster | Faults | Sends |
|---|---|---|---|
| 1 | Upgrade, three replicas, 2 MiB/s of large records | Kills and a pause between the steps, a rollback of two controllers, an object store outage, a starved broker | 280,121 |
| 2 | `fast`, one replica, five controllers | 32 kills, cuts and stopped threads | 178,744 |
| 3 | `aged`, three replicas | A damaged disk, a zone with old disks, an outage, wrong clocks, stopped threads, a restore beside an empty volume service | 189,128 |
| 4 | Upgrade, brokers first, 3 MiB/s of large records | Kills and pauses between the steps, an outage with two kills, starvation of one and of all brokers, a wrongly declared replica | 408,050 |
| 5 | `erasure`, five controllers, share groups | 14 random faults | 75,558 |

| Promises | Evidence |
|---|---|
| B1 to B4, W1 to W4, W6 to W10, P1, P4, P9 to P12, G1, G2, H3, H6, H8, H12, H13, K13 | The recorder's earlier checks, at owners, homes and readers. Expiry (P5, G3, H11) only in run 3 |
| P3, P14 | 2,317 reused sequences were refused. 4,709 recent retries got their offsets and append times, and no older one was stored twice |
| F2, F5, F6 | 25,370 bursts of twelve batches through homes and readers kept their order, and no completed one lost a batch with `acks=0` |
| F18, F19, F21 | The same checks for consumers, groups and transactions at two readers |
| K17, W7 | 4,267 Metadata responses listed their leaders and all topics. None of 25,693 ends of leader epochs implied a truncation |
| H9 | With a deadline of 100 s, none of 50,422 records that were due was in the bucket. The search does not see compressed batches |
| C15, C23 | Both upgrades. After `finish-upgrade`, a broker, a reader and a controller of 0.4.0 exited and named the feature level |
| C1, C10, R2, R13, U1 | One or two cases each, without their time limits. The outages lasted up to 20 s |

## Other reports of the checker

| Report | Explanation |
|---|---|
| Four KafkaJS transactions failed (P10) | The home was killed or had stalled (X23) |
| A producer had not ended 45 s after run 3 | It waited for the metadata of the topic that the test had deleted |
| Three crashes in run 4 | The expected exits of C23 |
| A record stayed in the bucket for 176 s | It was a duplicate without idempotence, whose other copy was live. The checker now skips those |
| Up to 99 deleted records stayed 88 s, with a deadline of 80 s (H9) | Once, across an election, a fenced erasure job and a stopped maintenance thread. They were gone 15 s later. Not repeated |
| Three partitions of a share group resumed after 67 s | Probably a departed member's session of 45 s (X20). Not confirmed |

## Changes to the recorder

It now has two readers, homed and pipelined requests, reused sequences, fetch sessions, the search of the bucket, five controllers and the fault `stall_thread`.
`test_checker.py` detected 35 of 35 alterations of run 5. Its options `--replicas`, `--upgrade-from`, `--lasting` and `--wrong-clocks` were not run after these changes.

## Untried leads

1. chronicle-1 on separate machines, where a cold broker competes only with its own compiler threads, and with a homed producer that uses `acks=0`.
2. The erasure that was 8 s late, with a deadline of several minutes, to tell fixed delays from proportional ones.
3. Three of four loads from a volume go to the oldest segment, and the fourth to the newest. Consumers that keep seeking to both ends may starve one in between during an object store outage.
4. W13, P6, P13, F17 and the time limits of C18, R3 and F12 still have no recorded check.
