# The broker replicates its WAL, and a majority confirms

## Problem

A WAL was one volume. On plain machines, the loss of a zone lost 1,038 acknowledged records (J34), and one paused volume service stalled producers for seconds.

## Options

| Design | Result |
|---|---|
| The broker writes N volumes and waits for a majority | Chosen. A WAL has one writer and no position is written twice, so replicas can lack frames but never disagree. No terms, truncation or catch-up are needed, and N=1 runs the same code |
| A quorum behind `BlockVolume` | Not built: it cannot tell the valid copy, and markers differ between replicas |
| Replication inside the volume service | Not built: another hop and a second failover protocol, for one back end |
| Both of two replicas | Only the fallback with two services: either one stalls writes |
| Repair of a failed replica | Not built: a successor WAL and the existing handoff and upload do the same |

[Formats](../../docs/internals/formats.md#replicas) has the rules.

## What changed from the first design

| First design | Problem | Now |
|---|---|---|
| Markers record only the data ring's end | The first model merged both rings. A replica with a damaged last state frame and one that lagged then voted a confirmed snapshot away (`WITHOUT_STATE_END_IN_MARKER`) | Markers record both ends if there are several replicas. One replica saves that write, and keeps recovering from the data ring |
| Only a restart makes a replica untrusted | Damage to one replica's newest marker and last frame lost the frame if the other copy was slow (`WITHOUT_DISTRUST_OF_INVALID_MARKER`) | The writer initializes both blocks, so an invalid one is evidence |
| Untrusted votes count once all have answered | An old replica beside a damaged one lost a frame silently (`WITHOUT_DAMAGE_VETO`) | A marker that covers the frame vetoes them. The price: after a restart of the others, damage to the only copy of an unconfirmed frame is reported as corruption |
| Without streams, reuse no space that a dropped replica has not finished writing | A failed write never finishes, so the WAL would stop after one ring | Not built. A write that is late by a whole ring can destroy only a recoverer's copy on that replica, which the model counts as its fault |
| The recoverer copies the last frames to all replicas | A power loss could tear all rewrites of a confirmed frame | It writes only where the frame is missing |
| Every read compares copies | It triples the reads of a backlog, on the volumes that the quorum needs | Uploads read one copy, and compare after a failed batch check. At first they then reused the readers' cached copy: 49 of 124 fuzz cases stayed corrupt, and none does now |

**A limit that no reader can remove.** Take a frame that only replicas A and B have. If A returns old and B empty, the disks equal those after a power loss before that frame,
with B empty. The second case must recover without an operator, so the first loses the frame, with a warning. Waiting for all three replicas before each acknowledgement
would avoid that, but then any one stalls producers.

## Measurements

Three brokers, three volume services in memory with the default modeled delays, and `tidelog bench --rate 15` (fleet shape), on an idle 32-core AMD EPYC.
Three runs each, alternating; the candidate is `3d4ded88`. Every record was verified. The figures without a fault are medians over 11 s.

| | 0.3.0: one volume, three steps | Three replicas, commit streams |
|---|---|---|
| Acknowledgement p50, ms | 9.6, 9.8, 9.5 | 7.7, 7.7, 7.8 |
| Acknowledgement p99, ms | 13.6, 13.7, 12.8 | 10.9, 10.8, 11.0 |
| Cores of brokers and controller | 1.67, 1.68, 1.43 | 1.63, 1.62, 1.53 |
| Cores of the volume services | 0.73, 0.64, 0.58 | 0.87, 0.83, 0.88 |
| Longest acknowledgement, one service paused for 10 s, ms | 2,899, 1,925, 2,195 | 103, 100, 104 |
| Longest acknowledgement, one service killed afterwards, ms | Not run | 42, 37, 40 |
| Steal time in a run of 84 s, core-seconds | 25.8, 5.2, 0.6 | 3.0, 6.6, 6.0 |

The pause misses the target of 100 ms. Its maximum falls in the brokers' first handoff to a successor, 2 s after the pause begins. The two later replacements of each run stayed
at or under 42 ms, which suggests cold code; that was not verified. Streams and replication were not measured separately here.
