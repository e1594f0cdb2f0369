# Commit streams in the volume service

## The problem

A commit was three requests in turn: frame, marker and fence read. At 25 MB/s they took 1.3, 0.9 and 0.9 ms of a median acknowledgement of 10.3 ms.
Three replicas would make nine requests. A prototype measured 13.4 ms against 7.4 ms for a single commit on three replicas of an overloaded disk.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What does the service know? | WAL epochs and the marker's format; or only opaque blocks | Opaque blocks. A marker's checksum covers its position, so the writer sends one variant for each of the two blocks, 48 bytes each |
| Who selects the marker block? | The writer, by its own count; or the service | The service. It merges waiting markers, so the writer's count could select the block with the only valid marker twice in a row |
| What ends a stream? | A special fence command; or any other write | Any other write. Recoverers then run the same code on every back end, and those of 0.3.0 fence a stream too |
| Does the fence wait for the stream's writes? | Only for overlapping ones; or for all | For all that have reached the disk, as the model has it. Those still waiting inside the service are discarded, so a delayed write does not delay a takeover |
| How is a restart detected? | By the missing stream; or by a separate call | `mayHaveReverted`, which works with `volume.commit.streams=false` and for the controllers' mirror too |

The design had the writer open its stream and then read the fence block. That misses a fence that was admitted before the opening and is stored
after the read: it would end no stream. The service therefore opens none on a volume to which it has admitted any write
(`VolumeContractTest.opensNoStreamWhileAFenceIsBeingWritten`).

The service still makes two synchronous disk writes in turn. Only the round trips and two of the three modeled delays are saved.

## Three replicas against 0.3.0 at 75 MB/s

A is `3b8ad6b3` with one volume service. B is `f332fc11` with three services, three replicas and commit streams.
[The earlier benchmarks page](../runs/benchmarks-before-0.4.0.md#three-wal-replicas) has the command. The runs are in order, and all were verified.

| Run | Server s/GB | Volume services | Object service | p50, ms | p99 | p99.9 | End-to-end p99 | Volume writes; reads, MB/s | Operations/s | Steal, cores |
|---|---|---|---|---|---|---|---|---|---|---|
| A1 | 22.77 | 9.25 | 5.96 | 10.05 | 18.05 | 22.91 | 31.87 | 91.7; 11.4 | 2,082 | 0.011 |
| B1 | 24.96 | 23.65 | 6.04 | 8.58 | 14.66 | 19.84 | 27.78 | 275.8; 26.2 | 2,375 | 0.022 |
| A2 | 22.07 | 4.65 | 2.00 | 9.86 | 16.51 | 20.74 | 30.72 | 91.8; 11.4 | 2,082 | 0.015 |
| B2 | 24.19 | 9.60 | 2.32 | 8.32 | 13.70 | 17.54 | 26.24 | 275.3; 25.3 | 2,375 | 0.031 |
| A3 | 22.27 | 4.91 | 2.13 | 9.98 | 17.15 | 21.50 | 31.49 | 91.7; 11.6 | 2,082 | 0.073 |
| B3 | 24.50 | 10.24 | 2.29 | 8.45 | 14.08 | 17.66 | 27.01 | 275.8; 25.9 | 2,379 | 0.093 |

One round trip more than repays the quorum in latency, but not in CPU. The 10% include every other change since 0.3.0:
one replica and `volume.commit.streams=false` were not run at this load with Java clients. A time limit ended the command during the floor run.
