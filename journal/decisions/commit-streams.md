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
