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

## Still a miss beside 20 drains

With all changes, the kill with 2 GB of backlog and 20 drains takes 1.3 to 1.6 s, down from 2.4 to 2.7 s. The recoverer
reads 43 to 47 MB of state there, against 13 to 20 MB in smaller runs, and spends 1 s on it. The guess that frequent offset
commits fill the state ring was wrong: commits every 100 ms and every second both gave 18 MB. The next step is to count
the ring's snapshots and descriptors separately, and then to replay while the next segment is being read.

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
