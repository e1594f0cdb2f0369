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
| Standbys that follow the state ring continuously | Not built. It removes the read, but triples the state's memory and reads each volume all the time |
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

The figures of ten runs are in [Failover](../docs/failover.md#measurements). The next steps are to send the states to the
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
