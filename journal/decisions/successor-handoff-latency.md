# The slowest acknowledgement after the failure of a replica

## Problem

The first pause or kill of one of three volume services delayed an acknowledgement by up to 180 ms, and the target is 100. The [first guess](network-cycle.md#the-first-failure-of-a-replica)
was the interpreter. Timestamps at each step of the handoff, in brokers and controllers, showed two more causes.

## Findings

1. **A handoff that gained nothing.** The first three brokers keep spares. For up to 2 s after a kill, and 8 s after a pause, the audit still counted the service as available,
   so each broker moved all partitions to a successor with the same two replicas, and moved them again after the service's return.
2. **Rounds without a gap.** In eight first failures, the slowest request inside a broker took 60 to 165 ms, but the clients saw 104 to 232 ms. The next round froze its partitions within a few
   milliseconds of the last, while the clients' queued requests were still arriving.
3. **One round takes 45 to 70 ms** in a process's first handoffs, at 30 MB/s on three brokers:

| Step | ms |
|---|---|
| The frozen partitions' appends are confirmed | 5 to 15 |
| The states travel through the RPC thread to the same broker | 4 to 20 |
| The successor stores them | 5 to 15 |
| The controller commits: Raft, then five round trips to the mirror | 15 to 20 |
| The view arrives and is applied | 10 to 20 |

## Changes

| Change | Gain by itself |
|---|---|
| A service that has failed a write counts for a successor only after a later listing | No handoff during the outage. In those eight runs, which had only this change, every request of over 80 ms came after the service's return |
| 80 ms between the rounds to a successor | Not measured by itself. It adds about 1.5 s to the replacement of a WAL with 333 partitions |
| The states stay on the log thread | Not measured by itself. It removes most of the second step |

With all three, the runs had 444, 64 and 85 ms after a pause, and 451, 69 and 156 ms after a kill. The host withheld 3.1 cores meanwhile, so they show neither a gain nor its absence.
That did not show the target to be met. [Dual writes](#dual-writes) did.

## What failed or was not built

- **Gaps for every successor.** An overflow WAL replaces one that is filling up, and 4,200 partitions then took 6 s longer. A larger successor has no gaps.
- **Not counting the service at all while it is suspect.** That also ended the backoff of a disk that fails every successor, which a test caught.
- **Rounds of 8.** The option did not reach the controllers in the one experiment, so both sides had 32.
- **Acknowledgements that never wait.** The successor would have to acknowledge before the controller commits the handoff. A recoverer must then learn the outcome from a seal record in the
  predecessor, and the controller may no longer abort an attempt alone. That changes the handoff, recovery and their models, and was not attempted.

## Dual writes

| Option | Assessment |
|---|---|
| The successor acknowledges alone, as above | Not built. The controller, both recoveries and `abandon-wal` would need new rules |
| Add a replica to the running WAL | Not built. Recovery would need quorums over several sets of replicas |
| Act on the commit's reply instead of the view | Not built. It saves one step of five, and a slow controller still stops producers |
| Append to both WALs until the outcome is known, and acknowledge when both have confirmed | Chosen. Either outcome has every acknowledged batch, so the controller, the formats and recovery are unchanged. The moving partitions are written twice for one round |

The outcome decides the batches' leader epoch, and the commit names the offset at which the state was sent. Neither tail therefore shows a dual write to readers or uploads before the outcome. Consumers, markers, coordinators and
a link's partitions still wait for the round. A producer waits only for the confirmation that precedes the state. An empty predecessor is retired 250 ms later, because its retirement would fail the last dual writes.

`model/dual-write.pml` checks these rules. Only 2 of 400 seeds of the simulation reached a dual write, so `DualWriteTest` draws its own faults. Those missed the removal of the source's confirmation, which needed a directed test.

| Build | Pause: slowest acknowledgement of each run, ms | Kill | Steal time, cores |
|---|---|---|---|
| Before | 444, 64, 85 | 451, 69, 156 | 3.1 |
| Dual writes, in rounds of 32 that are 80 ms apart | 81, 33, 28 | 122, 43, 31 | 1.25 |
| Dual writes, in rounds of 8 that are 20 ms apart | 31, 29, 33 | 31, 30, 39 | 0.02 |

The steal time differs as much as the builds do, so the rows do not separate the gains, and the old code has no run on an idle machine in this series. In the second row, the slowest acknowledgements coincided
with tasks of 12 to 36 ms on the log thread. Stack samples showed the first batches of a round, each of which unpacks and sorts a table of 1,000 producers. Smaller rounds divide that work, and
lengthened the time to three replicas by up to 1.5 s. Consumers paused for at most 103 ms in the last row.
