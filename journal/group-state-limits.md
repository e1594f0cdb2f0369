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

The limits bound growth, not what moves bring together. No planner counts a partition's state, so a large scale-in of full
brokers can still exceed the state ring or a small heap.

## Member metadata

Kafka's coordinator keeps a classic member's metadata before it stores anything, and for up to 30 minutes after the member
has disconnected. Following the session timers from outside would need every path that extends them, including commits.
`ClassicMemberLimit` instead compares its table with the coordinator's description of the groups.

## Time

The coordinator has one clock for timestamps, expiry and the interval between assignments. The agreed cluster time stops
without a controller, which would stop rebalances, and the extrapolated time follows a jump of the monotonic clock.
`CoordinatorTime` uses the agreed time, and without one advances by at most a second for each reading.
