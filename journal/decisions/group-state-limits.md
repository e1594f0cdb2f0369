# Limits on groups and offsets

## Problem

A broker compared the sum of its offsets partitions with 32 MiB, and above it refused any batch that grew the state. A
takeover raised the sum, after which no consumer could join. One group of 1,000 members reached the limit alone. The
coordinator's batches also mix groups, so one group's growth failed the others' writes with a fatal error.

## Options

These were compared by calculation; only the last was built.

| Option | Result |
|---|---|
| A limit for each partition, such that all 50 fit on one broker | 5 MiB with a heap of 2 GiB. A group of 1,000 members on 1,500 topics needs 44 MB |
| Only a larger limit for each partition | 50 partitions of 96 MiB exhaust the heap of a small fleet |
| A limit that follows the number of brokers | It falls in a takeover, which is the original fault |
| Limits for the partition and the broker, with reserves that start at the size after the last move | Chosen |

Requests are admitted before they reach the coordinator. At the limit, a commit first reads the stored offsets, and only
its new partitions are refused.

Three brokers with default memory first refused at 4.54 million offsets, because keyed records could use 1/8 of the WAL's
state ring. With 1/6, they store 5 million and return all of them after a broker is killed.

## Placement

These limits bound growth, not what moves bring together.

| Option | Result |
|---|---|
| The target refuses a transfer beyond its heap | Not built. A refusal also fails the other partitions of that transfer, and a drain would be accepted and never end |
| The leader keeps the reported sizes in memory | Not built. A new leader would not know the sizes of a failed broker, and the state machine decides on drains |
| Sizes in the replicated state, rounded to 256 KiB | Chosen. A cluster with little state submits no command |

The capacity for partitions was too high as well. At 4 KiB of heap each, three brokers with 2 GiB accepted 900,000. After a kill,
the survivors were fenced in turn in one run. In another they took about 25 s, with 167 allocation stalls and the heap up to 91% full. At 8 KiB
they accept 475,000, and 400,000 were available again at the first check, 6 s after a kill.

## The largest partition

The first limit, 96 MiB, came from the volume's throughput and had never been run. A transfer had a fixed timeout of 1 s, which
most attempts exceeded.

| State of the partition | Three moves |
|---|---|
| 96 MiB, 1.26 million offsets | 10.8, 12.4 and 2.4 s |
| 96 MiB, 24,000 offsets with 4 KB of metadata | Not within 40 s, then 21.2 and 10.2 s |
| 48 MiB, 630,000 offsets, and a timeout that grows with the size | 2.5, 3.1 and 1.9 s |

A lower limit would exclude a group of 1,000 members on 1,500 topics. The state is still encoded and decoded in one task of the
log's thread, which delayed another client by 76 to 453 ms in those moves.

## Member metadata

Kafka's coordinator keeps a classic member's metadata before it stores anything, and for up to 30 minutes after the member
has disconnected. Following the session timers from outside would need every path that extends them, including commits.
`ClassicMemberLimit` instead compares its table with the coordinator's description of the groups.

## Time

The coordinator has one clock for timestamps, expiry and the interval between assignments. The agreed cluster time stops
without a controller, which would stop rebalances, and the extrapolated time follows a jump of the monotonic clock.
`CoordinatorTime` uses the agreed time, and without one advances by at most a second for each reading.
