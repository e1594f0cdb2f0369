# J54: a retry on a `LogAppendTime` topic got the retry's time

**State:** fixed.
**Test:** `DuplicateTimestampTest`

The append time now comes from [the partition's own record of its batches](../decisions/sequence-policy.md). The other differences misreport no record or offset, and the protocol page lists them.

## Up to 0.3.0

**Found by** the differential test. Kafka answers with the stored batch's timestamp, which it keeps in the producer's state.

**Cause.** A producer's entry fills one cache line, and has no timestamps.

**Fix** (`AppendTimeLookups`). The broker reads the stored batch before it answers such a retry. If the batch is deleted, or the read takes over 1 s,
the response has no time (-1), and a client reports the record's own. An error would instead stop producers during an outage of the object store.

**Cost.** One read for each retried batch on such a topic, and up to 1 s for its response and those behind it. No format changes.

**Test.** `DuplicateTimestampTest`, on the same owner and after a move. Both cases fail without the fix.

**The other differences** are unchanged.

| Difference | Assessment |
|---|---|
| The 15 patterns of `KnownDifferences` | Each is another error for an invalid request, a refusal that protects sequences, an accepted request, an absent optional field, or the coordinator epoch's other numbering. None misreports a record or an offset |
| OffsetForLeaderEpoch gives the current end for a past epoch | Consumers only test whether the answer is below their position, and get the same result. The exact end needs a stored history of epochs, which existing data lacks |
| Reported replicas hold no copy | Follows from shared storage. Tools compare the list's length with the replication factor |
| Four tests of librdkafka's suite | They need Kerberos, exact replica lists, or key compaction within 20 s |
