# homes-4: after a refused batch, an owner's failure loses or reorders valid batches without idempotence

**State:** fixed.
**Test:** `ProduceForwarderTest.storesEachBatchOnceAndInOrderWhileOwnersAndViewsChange` (seeds with invalid batches) and `repeatsTheFirstBatchOfEachConnectionWithOneProducerId`

The home now [leases a producer for each partition](../decisions/home-brokers.md#a-pool-of-producers), and assigns a sequence when it sends a batch. The rest of this page describes `9d1059ba`.

**Found by** the [independent test of homes](../reports/homes-and-sequences.md), on `9d1059ba`.

A producer without idempotence sends through a home. One batch is too large, or has no key for a compacted topic, and the owner is killed or paused at about that time.
`homes.md` says that the home repeats the batches in flight from the ninth on, and lists no such exception. X9 allows the effects, and no record acknowledged by a broker was lost.

| Producer | Effect on the valid records behind that batch, in two pauses and a kill |
|---|---|
| librdkafka, `acks=0` | 6 to 21 lost, in 9 of 9 cases |
| librdkafka, `retries=0` | 10 to 25 got `REQUEST_TIMED_OUT`, in 9 of 9. In 3, another 2 to 4 were reordered, possibly by the library's repetition after `NOT_LEADER_OR_FOLLOWER` |
| librdkafka, `retries=9` | 23 reordered, in 1 of 9 |
| kafka-python, `retries=0` | 7 to 10 failed, in 3 of 9 |
| kafka-python, `retries=9` | 3 or 4 reordered in 3 of 9, once with a duplicate |

**Controls.** All 35 producers pass without the fault. The 20 without a refused batch pass in each of the three faults.

```sh
PRODUCER_ID_EXPIRATION_MS=3000 .tools/python/bin/python findings/homes/assigned_sequences.py ./tidelog PORT DIRECTORY none pause kill
```

**Causes, by reading** `ProduceForwarder.handleResult`:

1. The refused batch leaves a gap in the sequences, so the next owner refuses the batches behind it. These have `mayBeStored` from the failed owner, so the home fails them and does not send them unchanged.
2. `restartSequences` also resets `batchCount`, so the next eight batches have no sequence.
