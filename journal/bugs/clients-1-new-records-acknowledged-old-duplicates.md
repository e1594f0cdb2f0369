# clients-1: new records were acknowledged as old duplicates

**State:** fixed.
**Test:** `SequenceRestartTest.refusesReusedSequenceAfterTheStoredBatchIsDeleted`

The comparison now uses [the partition's own record of its batches](../decisions/sequence-policy.md), so a deletion or compaction does not affect it.
A reused sequence with equal keys, values and headers equals a retry. That is the client's defect, which [the compatibility page](../../docs/reference/compatibility.md#defects-of-clients) lists.

## Up to 0.3.0

**Found by** the independent test of clients. After `PurgeTopicsFromProducing`, franz-go had 220 sends acknowledged and 120 stored.

**Cause.** franz-go restarts at sequence 0 in the same epoch, and the partition took every lower sequence for a retry.

**Fix.** The partition reports its evidence for a duplicate, and the connection's `SequenceRestartDetector` refuses sequence 0
unless that suffices for its client. [Idempotent producers](../../docs/reference/producers.md#a-batch-with-an-earlier-sequence) has the rule, and
`model/restarts.pml` checks it.

The evidence includes 26 bits of the first batch's checksum and [a tag of its epoch](owners-3-during-upgrade-identical-retry-taken-restart.md). A producer's entry is one full cache line, so they are stored as a
negative coordinator epoch, a field that is unused before the first marker. The previous release takes any negative value for
"no marker", so the stored layout is unchanged.

| Rejected option | Reason |
|---|---|
| A sequence error for everything outside the last five batches, as on Kafka | Java sends any number of batches to a new leader while one waits at the old one, and would store that one again in a new epoch |
| The same, only on a connection that has acknowledged a later sequence | Java retries on that very connection |
| Deciding by the client's name alone | An unknown client with over five batches in flight would duplicate them all |
| Refusing every changed checksum | A client may encode a retry again with new timestamps, and Kafka accepts that |

A restart within the first five batches, by an unknown client or without a known checksum, is found by the comparison of [invariants-3](invariants-3-idempotent-kafkajs-producer-lost-send-followed.md).

**What remains.** Such a restart still loses its batches if they have the stored keys, values and headers, or if the stored batches are deleted or compacted.

**Cost.** An unknown client whose first batch is retried after five later ones gets a sequence error, as on Kafka, if the bytes
have changed or the checksum is unknown. A snapshot grows by up to 4 bytes per producer.

**Test.** `SequenceRestartTest`, with an expected failure for what remains. In `ProduceProtocolTest`, the retry of sequence 0 had a new
timestamp, which now means a restart; it repeats the same bytes and has the same assertions. The simulation's Java client now gives
the real client's software name.
