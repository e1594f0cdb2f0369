# Readers ask the owner before each response

**Problem.** A replay or a large fan-out shares its broker's cores with the producers. Any process can read objects, but a broker that does not own a partition
has a stale log start, no lost ranges, no aborts whose markers are still in a WAL, and an index from before the last key compaction.
[docs/guides/readers.md](../../docs/guides/readers.md) describes the result.

## What confirms a response

| Option | Outcome |
|---|---|
| Send readers every partition's details in their view | Rejected on paper. It lacks the high watermark and the unuploaded aborts, and DeleteRecords would have to wait for every reader or for a lease |
| Forward each Fetch, and let the owner answer with a plan | Rejected on paper. The owner's work grows with the consumers, which is the limit to remove |
| Long polls, with a second channel for confirmations | Rejected on paper. The owner needs sessions, and two calls in flight carry the same batches twice |
| **One stateless poll in flight to each owner** | Built. A Fetch is answered after a poll that was *sent* after it arrived. No clock is compared, and no deletion waits for a reader |

The first version asked for every partition of a session in each poll. A replay of 666 partitions then spent 9% of the reader's samples on its `rpc` thread, and made the
owner describe hundreds of partitions for each response of 2 MiB. Below the last stable offset, only the owner's view can change what may be read, so an unchanged view version now
confirms them all. The thread's share fell to 3% (two profiles on a busy host).

That shortcut gave lagging consumers a stale high watermark, and [was removed](fresh-fetch-offsets.md).

The price is availability: while an owner is unreachable, its partitions' history waits too, as it does on the brokers.

The first version also confirmed again after any read that had an empty batch, since a lost range has one. That scan took 5% of the `history` thread. A copy from before a loss
still shows those offsets in a tail, so only reads of tails need it.

## Key compaction

Counting readers in the outages that extend tombstones' horizons would let one forgotten reader keep every tombstone, and needs stored membership. A reader instead loads the index for
each read of a compacted topic, in a batched query that follows the request. It is thus never behind the owner. The owner can still be up to 5 s behind a reader, which the horizons already cover.

## Membership

A registration would make the balancer, the standby planner, homes and topic deletion each skip readers. The list only spreads clients, so the leader keeps it in memory, and
brokers never see it. A new or paused leader calls its list incomplete for 1.5 s, and readers keep the old one meanwhile. With the timeout alone, a killed reader stayed listed for 1.5 s;
the close of its connection now removes it, in 0.2 s in one run.

## Which reader

| Option | Outcome |
|---|---|
| One for each client, as with homes | Eight consumers on four readers are rarely even, and one consumer gets one reader. Kept for the clients that need a home |
| By owner | Fewer owners than readers leave readers idle |
| **Equal ranges of each topic, sorted by owner** | Built. It is even for every topic, and mostly keeps a writer's partitions together. A replay of 666 partitions on one reader took about 310 GETs per GB |
| The same, rotated for each client | Every reader would fetch every tail. Used only for a partition that the leader finds hot |

With three groups, the readers received 48,245,691 bytes of one broker's tails, exactly what it had accepted. With 12 groups on two hot partitions, two readers received 0.66 GB and delivered 6 GB.

## Measurements

The first run of `bench/reader-replay.sh` had 3 s of warm-up, and a producers' p99 of 19 to 65 ms with a replay against 12 to 18 ms without. Throughput meets its goal: 635 MB/s on one reader, and about 700 on each of four. The first replay of new readers
reached only 350 MB/s in all, at up to 3.2 cores of steal time, so it does not separate the host from the compiler's warm-up.

The producers' p99 does not meet its goal. For each second of the live load, in ms, of which the first three are warm-up:

| Step | p99 |
|---|---|
| No replay | 136, 32, 15, 14, 12, 15, 12, 12, 13, 13, 12, 13, 12 |
| Four readers, ending after 9 s | 175, 114, 29, 26, 15, 15, 21, 18, 16, 12, 13, 13, 13 |
| The same | 237, 305, 36, 94, 21, 64, 28, 20, 14, 12, 12, 12, 12 |
| One reader | 268, 31, 57, 34, 16, 16, 17, 12, 14, 24, 13, 14, 16 |

**Wrong guess:** that 3 s would warm the live load up. It starts together with the replay, so the run cannot tell the generator's compiler from the brokers' timestamp lookups,
or from 3 GB/s through the same kernel and memory. The next run should warm up for 14 s, and put the readers on other machines. If the lookups remain, a reader can search objects
itself: `RemotePartition.findOffset` exists, and only ListOffsets would change.

With 14 s of warm-up, the p99 was 14.8, 15.0 and 15.2 ms beside four readers, and 12.7 and 13.1 ms without, so the warm-up was most of the excess. The remaining 2 ms are spread over
the whole replay, which speaks against the lookups. The replays also brought 0.12 to 0.56 cores of steal time. The live load printed no result in the first two steps, and its log was not kept.

On a busy host, three replays of 3.9 GB through a reader cost the broker 0.5 to 0.7 s on its `rpc` thread, 0.1 to 0.3 s on its network threads, and about 0.6 s for 333 lookups.
Two direct replays cost its network threads 3.6 and 4.2 s. One of about six local replays nearly stopped for 4 s, at a load average of 58; none did on the idle machine.

## Checks

Each of these changes made `ReaderTest` fail, in two runs with several of them at once: accepting an answer that is 50 ms too old, ignoring the view version or a change of the lost
ranges, using the cached index of a compacted topic, omitting the aborts, and answering without evidence of ownership.

`ClientMatrixTest`, `KafkaStreamsTest`, `CompactedEndTest` and three cases of `AbandonWalTest` passed once with their clients pointed at readers. In one of two runs of `HomeBrokerTest`
with killed readers, an idempotent KafkaJS *producer* stopped for good, as after its [reuse of sequences](../../docs/reference/compatibility.md#defects-of-clients); its errors were not kept.
