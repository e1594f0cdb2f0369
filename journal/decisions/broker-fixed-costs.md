# A broker's fixed costs

## The problem

An idle broker used 0.07 cores, and much of its periodic work grew with the partitions of the broker or of the cluster.

Its threads woke 270 times a second, for 0.1 to 0.5 ms each. The wake-up itself is the smaller part: code that runs a few times a second stays
interpreted or keeps its profiling, and starts with cold caches. Merging timers therefore gains less than not running the code.

## Idle

Twelve brokers without topics on four cores, 75 s after their start, one run each on a busy host. From six brokers on, a broker sends and answers as many probes as in a larger fleet.

| Threads | 0.3.0, ms/s; wake-ups/s | Now | Change |
|---|---|---|---|
| `rpc` | 12.2; 38 | 9.5; 27 | Stable neighbors are probed in turn |
| `network` | 12.2; 45 | 5.4; 9 | Shared ticks, one delay probe a second while idle, and rarer polls of followers |
| `monitor` and `controller-client` | 11.0; 26 | 7.1; 15 | One thread; the counters are read once for each report |
| Group coordinator and its timer | 2; 12 | 0 | They wait for work instead of polling |
| `watchdog` | 1.4; 10 | 0.8; 5 | A heartbeat each 200 ms, as to the controller |
| Followers' reads | 5.1; 24 | 1.3; 4 | See [following-standby.md](following-standby.md) |
| Collector | 10.3; 96 | 1.2; 8 | G1 instead of ZGC |
| Compilers | 16.5 | 8.2 | They decline with the process's age |
| **All** | **73; 273** | **35; 84** | |

What was not changed:

- **The rotation over all peers** has a constant rate, and its connections are idle. Probing each pair from one side would halve the rate, but miss a
  cut in one direction. Closing each connection would cost a handshake for each probe. Sending the probes in groups gained nothing measurable.
- **The watchdog could read the broker's CPU time** instead of a pipe, but would then miss a collector that never ends its pause.

A slow link is noticed up to one tick later, and one slow path up to two. The health is now measured when it is reported, where it used to be up to 0.5 s old.

Removing the monitor's thread also removed its `close`, which [halted drained brokers](../bugs/datapath-1-drained-broker-halted.md).

## Work that followed the size

One broker with 33,375 of 400,500 partitions, each with one record. One run each, before and after these changes; the later build also has another collector, with smaller references.

| | Before | After |
|---|---|---|
| Log thread with that data not uploaded, ms/s | 77 | 13 |
| Log thread once it is uploaded | 51 | 7 |
| `history` thread | 46 | 2 |
| Live heap, MB | 291 | 137 |

| Work | Now |
|---|---|
| Six sums over all tails each second, and the backlog four times a second | `TailAccounting` measures the tails that changed |
| Counting a second for every producer table | Changed tails catch up first. Idle ones are visited within 64 s, which only delays expiry. A clock shared by all tables would have added a load to each append |
| The loads of all partitions, 17 ms each 2 s | A pass over their flat rows; reports omit idle partitions |
| Applying a view, and passes over all partitions at a fence, a deletion or a recovery | `ViewChange` is computed on the receiving thread, and `HeldPartitions` lists those with a role |
| The cold reader's pass over the cluster each second | It compares views by identity |
| Clearing the Metadata caches | A topic stays unless one of its templates changed. In a small fleet nearly every topic does, so the larger gain is that partitions are copied from templates |
| Kafka's image of every partition | A map that stores only its size. The heap also had 53 MB of empty lists from the decoder |

What remains, with its cost on that broker:

| Work | Cost | Why |
|---|---|---|
| Reloading each owned index every 30 s | 4 ms/s, off the log thread | Avoiding it needs a log of changed indexes in the controller. A counter for each shard would not do, because every merge changes all shards |
| The check for orphaned transactions | 3 ms each 5 s | |
| The transaction coordinator on the log thread | Not measured | Each of its steps checks and appends in one task. Another thread would add two hand-offs to each step, and a state between the check and the append. Its steps already yield after 0.5 ms, but loading a shard and listing its ids do not |
