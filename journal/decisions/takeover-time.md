# What a takeover spends its second on

## Problem

The target is 1 s from `kill -9` to all partitions writable, for 500 partitions with 1,000 producer ids each. The first
measurement (`failover-bench kill`, 4 brokers, 100 MB/s, a quiet 32-core machine) gave 0.96, 1.23 and 1.73 s, and 2.4
and 2.7 s beside 20 drains. Detection took under 0.1 s. The recoverer's log showed the rest: it read 62 to 129 MB of
state and only 12 to 16 MB of records, and then sent 42 MB to three targets, which wrote it again.

The floor for that is about 0.35 s at the volume's 500 MB/s. The code was also cold, and allocated the state four times.

## Options

| Option | Outcome |
|---|---|
| Fixed 84-byte producer entries, copied as they are in memory | The first version (commit 83ff937): 1.63 and 1.82 s on a shared machine at load 58 |
| Varints, with ids and offsets as differences and only the batches that exist | Chosen. With the next row: 13 to 16 MB read, and 0.36, 0.40 and 0.86 s at load 65 |
| Rotate snapshots by their encoded size | Needed for the gain: the old trigger used the size in memory, and would have let 63 MB of descriptors accumulate. Not measured alone |
| Standbys that follow the state ring continuously | Not built then; see [the follower](following-standby.md). It removes the read, but triples the state's memory and reads each volume all the time |
| The recoverer keeps every partition | Not built. It saves the transfer but not the write, and overloads one broker |

The benchmark's idle producers have one batch each, which encodes in about 8 bytes. A producer with five batches takes
about three times as much, so a fleet in which every producer is active lies between the two versions.

## Beside 20 drains

With those changes, the kill with 2 GB of backlog and 20 drains took 1.3 to 1.6 s, down from 2.4 to 2.7 s, and producers
paused for 2.5 to 3.2 s. The recoverer read 43 to 47 MB of state there, against 13 to 20 MB in smaller runs.

Two guesses were wrong. Frequent offset commits do not fill the state ring: commits every 100 ms and every second both
gave 18 MB. Nor is the size the main cost. Counted separately, with a backlog of 0.3 GB, the ring had 6.5 to 9.5 MB of
current snapshots and 3 to 11 MB of descriptors; the rest of the 16 to 30 MB was older snapshots and the reads past the end. On 16
shared cores, reading took 150 to 330 ms, decoding 60 to 160 ms, the descriptors 20 to 50 ms and the records 40 to 60 ms. Without
drains, a recovery with 2 GB of backlog took 475 ms in a new JVM and 160 to 290 ms afterwards.

| Finding | Option | Outcome |
|---|---|---|
| The first takeover of a JVM is the slowest | A takeover under load in the training run of `optimize`, so that its classes are cached | Rejected. Six runs each on three 8-core machines: writable in 0.73-1.11 s without it and 0.77-1.49 s with it. `optimize` took 15 s longer. The cost is therefore not class loading |
| The 20 draining brokers are new processes, and their optimizing compilers took 5 to 9 of 16 cores | They use only the quick compiler in `failover-bench` | Kept, as a correction of the method: on separate machines they take no core from the recoverer. The longest write pause went from 3.2-4.0 to 2.2-3.6 s; writable did not change clearly |
| A takeover of 0.8 to 0.9 s paused Java producers for 1.4 to 1.5 s. They refresh at 0.1, 0.3, 0.7, 1.5 and 2.5 s while no leader epoch rises | Hold the Metadata response until the takeover ends | Not built: it would also hold the connection's Produce responses |
| | Report leaderless partitions without an epoch, which resets the client's backoff | Chosen, for Java clients and 5 s. It costs up to ten Metadata requests a second from each client that waits |
| A recovery made about 18 reads in sequence, each through the busy network thread | Three state segments ahead, and both data segments at once | Kept. Two runs each: 825 and 683 ms before, 691 and 571 ms after, for 7 to 11 MB more |

The figures of ten runs are [below](#runs-for-release-010). The next steps are to send the states to the
targets while the WAL's end is being committed, and to pass a producer table on without decoding it.

## The steps of a small takeover

These are four kills of a broker with 150 partitions, at 12 MB/s, on a machine with a load average of about 60. The times are in
milliseconds, from the nodes' logs.

| Step | First run | Later runs |
|---|---|---|
| Commit the fence | 36 | 11-20 |
| Commit the recoverer, and deliver the update | 35 | 14-24 |
| Fence the volume, read 19 to 25 MB and commit the end | 232 | 95-163 |
| Transfer the states and commit the handoffs | 201 | 70-107 |
| Everything, from the signal until the benchmark sees the last owner | 645 | 320-406 |

The search for a fixed wait found none: every step is started by the previous one's completion. The remainder looked like
one, but most of it is the kernel. In two kills of larger brokers, their sockets closed 99 and 155 ms after the signal, and the
controller decided on the fence 16 and 24 ms after that.

## 300,000 idle partitions

One broker of three owned them all, in topics of 1,000. They had moved at about 5,000 a second while each transfer summed the sizes
of all the target's tails. Each row is one run, with the flight recorder on, at a load average between 35 and 100.

| Version | Partitions | First commit | Last commit | Periodic work in the samples of the two log threads |
|---|---|---|---|---|
| Without that sum | 300,000 | 3.8 s | 13.1 s | 25% and 30% |
| The backlog is also computed from the written tails only | 300,000 | 3.4 s | 16.7 s | 18% and 25% |
| The same | 100,000 | 2.3 s | 6.1 s | |

The rate was 22,000 to 32,000 a second, and fell neither during a run nor much with the size. The second change shows no gain in
elapsed time at this noise; it is kept because it removes four scans of all tails per second.

Two costs still grow faster than the partitions. Five scans of all tails run each second, for statistics, producer expiry and
abandoned attempts. And `Long.hashCode` puts the ids of these partitions into about 5,000 buckets, so the maps of `TailTable` and
`ChangeLog` become trees.

## Smaller changes

None of these was measured alone.

- **Drains yield for 3 s.** Twenty drains were writing their own state to the takeover's targets.
- **An inherited WAL is uploaded after 2 s.** The flush reread segments just when consumers needed the newest one.
- **A failed target is avoided for 30 s, not 2 s.** On separate machines, two targets with saturated volume links made
  takeovers last 9 and 26 s: an attempt times out after 3 s, so they were chosen again, as the emptiest. The controller
  also replaced the healthy recoverer three times. It now allows 12 s once the end is committed.
- **The recoverer reconciles only the recovered WAL,** and not its own 50,000 partitions in a large cluster.

## Bugs that the seeded tests found

- Every broker received a partition's tails with each change of owner, but only the holders heard of their upload. A
  broker that later recovered that WAL trusted the stale tail and halted. Before the fix, this stopped 10 of 12 brokers in
  turn. Broadcasting each upload would cost 120 updates per flush, so a broker without a role now gets no tails at all.
- The balancer waited for all attempts to end, including those of a WAL whose volume was lost, so no broker could drain.

## Runs for release 0.1.0

`tidelog failover-bench EVENT --dir DIR` repeats an event ten times on a new local cluster, with three controllers and the
services' default delays. The load is the [generator's](../../docs/guides/load-generator.md) fleet shape with default client timeouts and
three consumer groups that commit every 100 ms. Each partition has 1,000 further producer ids with one batch each. The
failing broker owns 500 partitions and coordinates every group. Each acknowledged record was verified, and no send failed.

All processes shared one virtual machine with 32 AMD EPYC cores and one disk, of which the clients took about 20 cores.
Builds at idle priority ran beside some series. The code was that of commits `ae91134` to `32b087d`, after `tidelog optimize`.

*Writable* is the time until the controller has committed the last new owner. *Producer* is the slowest acknowledgement
of any record, and *consumer* and *commits* are the longest pauses in any partition's deliveries and any group's commits.
Each figure is the median and the worst of ten runs, in seconds; bold ones miss the target. The first run, on JVMs that
are 30 s old, is usually the worst.

### A broker fails

That release had no watchdog.

| Event | Target | Writable | Producer | Consumer | Commits |
|---|---|---|---|---|---|
| `kill` | Writable in 1 s, clients in 2 s | 0.38, 0.83 | 0.57, 1.72 | 0.63, **2.21** | 0.41, 0.88 |
| `kill` with 2.2 GB of backlog beside 20 drains | The same | 0.74, **1.54** | 1.88, **6.29** | **2.11**, **8.27** | 0.89, 1.79 |
| The same with `--object-store-down` | The same | **1.09**, **1.41** | 1.62, **2.29** | 1.94, **2.48** | 1.14, 1.48 |
| `freeze`, Java 4.4 | Clients in 3 s | 1.69, 2.13 | 2.03, **3.59** | 2.27, **4.05** | **Until it resumes** |
| `cut-off`, Java 4.4 | The same | 1.65, 2.07 | 1.97, **3.29** | 2.18, **3.45** | **Until it is reachable** |
| `freeze`, librdkafka 2.14.1 | The same | 1.75, 2.22 | 2.44, **3.72** | **4.24**, **5.41** | 1.81, 2.29 |
| `cut-off`, librdkafka 2.14.1 | The same | 1.80, 2.24 | 2.82, **3.75** | **4.59**, **5.39** | 1.86, 2.41 |
| `stall` | Writable in 3 s | 1.53, 1.81 | 2.01, 3.65 | 1.97, 3.40 | 1.58, 2.72 |

```sh
tidelog failover-bench EVENT --dir DIR -- --rate 100 --warmup 6    # 4 brokers and 1,332 partitions
tidelog failover-bench EVENT --dir DIR -- --rate 66 --producers 96 --warmup 6 --client librdkafka --librdkafka FILE
tidelog failover-bench kill --dir DIR --draining 20 --backlog-mb 2000 --set cache.hot.bytes=268435456 \
  -- --partitions 2900 --rate 75 --producers 8 --warmup 8
```

- **Beside the drains,** 24 brokers share the 75 MB/s, and the three that remain end at 25 MB/s each. The draining brokers
  run without the optimizing compiler. In the run with 6.29 and 8.27 s, latency had been 1 to 3 s for six seconds before the
  kill, for an unknown reason; the next worst are 4.00 and 4.70 s. Most of a takeover is the recoverer reading and decoding
  35 to 50 MB of state while it receives the drains' partitions. The whole backlog was read back in 11 to 30 s.
- **Java clients** met the 3 s after a freeze or cut-off in nine of ten runs. Their commits wait for a frozen coordinator,
  as [described above](../../docs/internals/failover.md#clients-of-a-frozen-broker).
- **librdkafka** sends one request per partition, so its rate gives the failing broker 25 MB/s. Its consumers were up to 2 s
  behind before the event. At `--rate 100` with 32 producers it is overloaded without any event, and the slowest
  acknowledgement in a run with a freeze was 8 to 10 s.

### The controller leader fails

| Event, at `--rate 100` | Next committed move (target 2 s) | Longest write pause | The same in the second before |
|---|---|---|---|
| `kill-controller` | 0.89, 1.22 | 0.11, 0.46 | 0.07, 0.13 |
| `freeze-controller` | 0.66, 1.13 | 0.11, 0.26 | 0.06, 0.11 |

The first pause covers ten times as many seconds as the second, and includes that move.

### A partition moves

`move --object-store-down --brokers 3 -- --rate 75 --warmup 6` moved a busy partition 200 times, once a second. The longest
write pause of any partition in each of those seconds had a median of 39 ms, a p99 of **155 ms** (target 100) and a maximum of
256 ms (target 500). Five moves exceeded 100 ms, among them the cluster's first three. Seconds without a move reached 40 ms.
