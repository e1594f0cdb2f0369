# One table for sequences, and no read of a stored batch

## The problem

Eight classes on three threads revised the response to a batch with an earlier sequence. To tell a retry from new records, they read the
stored batch. That gave a wrong answer once it was deleted or compacted (invariants-3, clients-1, interop-7), and none while the object store
was down (comparison-3, comparison-4, J54). An evicted producer's retry was stored twice (J30).

## The decision

`PartitionState.checkBatch` returns facts: a status, the offset, the append time and one value of evidence. `SequencePolicy` maps them, the
client's traits and the connection's `RetryHistory` to the response, on the network thread. `AppendTimeLookups`, `SaramaSequenceGuard` and
`SequenceRestartDetector` are deleted. The rejected options below were calculated, not built.

| Question | Choice | Rejected |
|---|---|---|
| Where are five hashes and times kept? | In a second table of 64-byte entries, only for producers that need them | A 128-byte entry for all doubles the memory of Java and librdkafka, which never reuse a sequence: 1.66 GB instead of 0.83 GB for 13 million entries |
| And for franz-go, which reuses only sequence 0? | In the 26 bits that the first entry already has for that batch | A second entry for one hash |
| Which hash? | 32 bits of SHA-256, in the validation's pass over the records | The proposed CRC is equal for all values that end with their own (comparison-2). A faster hash would be our own code, since it must stream without allocating |
| How does recovery get it? | An optional word before the WAL entry and its descriptor | A field in every entry costs all clients 8 bytes per batch. Recomputing needs the records, which recovery does not read |
| What does an eviction keep? | The epoch, sequence and first checksum, until the expiry: 7 bytes for consecutive ids | No eviction refuses new producers after 250,000 per partition and day. Timestamps cannot tell a retry, since applications set them |

Below feature level 2, no WAL entry has the word. Snapshots have the new components anyway, because 0.3.0 skips them and then treats the
producer as it always did. So a move between upgraded brokers keeps the hashes, and a takeover loses those after the last snapshot.

## Cost

One thread ran the real classes with 10,000 partitions of 130 producers, six one-record batches each. The figures are its CPU times in
three alternating runs after a warm-up, on an AMD EPYC whose 32 cores had a load average of 50 to 65. No takeover of a cluster was timed.

| 1.3 million entries | First entry only, as in 0.3.0 | All with hashes | All with append times |
|---|---|---|---|
| Memory | 128 MB | 250 MB | 250 MB |
| Snapshots | 20 MB | 69 MB | 63 MB |
| Encoding them | 65 to 93 ms | 177 to 212 ms | 140 to 164 ms |
| Decoding, encoding and decoding, as in a takeover | 53 to 65 ms | 119 to 131 ms | 75 to 129 ms |
| Unpacking at each partition's first append | 60 to 103 ms | 245 to 269 ms | 152 to 306 ms |
| Check and update of one batch, without prefetching | 300 to 441 ns | 551 to 703 ns | 587 to 659 ns |
| Validation of a 1,000-byte record, with no allocation | 108 to 122 ns | 871 to 1,113 ns | Not measured |

Keeping evicted sequences trades availability for the right answer. 0.3.0 admitted 250,000 producers per partition every 15 minutes.
Now a partition admits about 1.7 million per day, or 20 a second, and a broker with the default WAL about 28 million entries per day.
Beyond that, new producers wait until others expire. A shorter `producer.id.expiration.ms` raises these rates in proportion.

## Checks

`SequencePolicyTest` lists the table's rows for five clients. `model/sequences.pml` has a client that reuses a sequence, and finds a violation
without the digest and without the evicted sequence. Writing the eviction showed that an entry without batches would have acknowledged a
sequence of an ended transaction; `ProducerBudgetTest` covers that. The first version stored each eviction as its own chunk.
Their overhead filled the budget of `ExpiredProducerTest` for good, so small chunks are merged.

## The answers to a reused sequence

| The batch | Answer |
|---|---|
| Has the stored records | Success, with its offset and append time |
| Has other records | `OUT_OF_ORDER_SEQUENCE_NUMBER` |
| Has sequence 0, the stored records and another base timestamp | That error for franz-go and Sarama. For others, only if it is not among the last five batches |
| Has no known offset, and is not the original batch at sequence 0 | That error for every client that may reuse its sequence; at first only at sequence 0 and for Sarama. Otherwise `DUPLICATE_SEQUENCE_NUMBER` |

Apparent duplicates that are pipelined behind a refused sequence 0 get `NOT_ENOUGH_REPLICAS`. Once a producer has reused a sequence, its
apparent duplicates on that connection get the sequence error unless their hashes match. Sarama then gets it for matching ones above
sequence 0 and for gaps too.

A partition knows the checksum of sequence 0, which covers the base timestamp, until the producer's first transaction marker or the wrap of its sequences.
