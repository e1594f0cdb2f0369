# The comparison of duplicates and the recognition of brod at a99152f3

This check covers `77a014d5`, `295e3b34` and `a19ce1e4`. "Before" is `a19ce1e4`, which has no comparison.
Call the scripts in `comparison/` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
All finds use default broker settings and KafkaJS 2.2.4 with `idempotent: true`. Each showed in both of two runs, and its control passed.

## comparison-1: a transaction that repeats an aborted record commits without it

- **Promises:** B1, W1. Not caused by a fix: it shows before, and on Kafka.
- **Trigger:** a call in a transaction fails although one of its batches is stored, here because another topic refuses an oversized record.
  The application aborts, sends the valid record in a new transaction, and commits. No fault is needed.
- **Effect:** the send succeeds with the aborted copy's offset, and the commit succeeds. A `read_committed` consumer never receives the record.
- **Cause:** KafkaJS reuses the failed call's sequence, and an abort keeps its epoch. `RequestAppender.appendEntry` excludes transactional batches from
  `needsRecordComparison` because the stored copy may be aborted, but not from the new comparison, whose result is `EQUAL`.
- **The documented limit:** `docs/reference/producers.md` accepts equal records, and the journal's reason is that the request equals a retry.
  Here the broker can distinguish them, because a marker of that producer follows the stored batch.
- **Suggested fix:** for a client that may reuse sequences, refuse a transactional duplicate whose offset is not in the producer's open transaction.
- **Script:** `kafkajs-repeats-aborted-transaction.py`.

## comparison-2: different values that end with their CRC-32C compare as equal

- **Promises:** B1, W1. Not caused by a fix: invariants-3 remains for these values.
- **Trigger:** as for invariants-3, with equal keys and values of equal size that end with their own little-endian CRC-32C, such as fixed-size telemetry frames.
- **Effect:** `brake=100` is acknowledged with offset 1, which holds `speed=055`, and is not stored. With a CRC-32 trailer, it gets the sequence error.
- **Cause:** `AppendTimeLookups.applyRead` compares two results of `BatchValidator.computeChecksumWithoutTimestamps`. A CRC is linear, so all such values collide.
- **Suggested fix:** both batches are in memory, so compare their bytes, or use SHA-256.
- **Script:** `kafkajs-values-with-checksums.py`.

## comparison-3: a true retry to many partitions never succeeds, with a healthy object store

- **Promise:** W10. **Caused by `295e3b34`.** No record is lost or stored twice.
- **Trigger:** one connection loses the response to a call with 3,000 partitions of one broker. The broker uploads within the client's request timeout. Both intervals are 30 s by default.
- **Effect:** all four retries get `REQUEST_TIMED_OUT`, and the call fails although it is stored. Each later call gets `OUT_OF_ORDER_SEQUENCE_NUMBER`,
  so the producer must be replaced. Before, the retry and all later calls succeeded.
- **Cause:** `AppendTimeLookups` reads each batch with `readCold`, which never uses the hot cache. It allows 16 reads at once for the whole broker, and 5 s for a request.
  KafkaJS repeats the whole request, and no result of a comparison is kept.
- **Smaller cases:** 10 producers with 200 partitions each had no error. Two with 1,000 each had 738 timeouts, and then succeeded.
- **Suggested fix:** read from the hot cache first. After a takeover, that is not enough: keep the results across attempts, or extend the timeout while reads complete.
- **Script:** `retries-after-upload.py`.

## comparison-4: in an object store outage, a retry fails at the broker that has just stored it

- **Promises:** W10, W11. **Caused by `295e3b34`.** No record is lost or stored twice.
- **Trigger:** the response for one record is lost, the broker uploads it, and the object store then stops for 30 s. The partition does not move.
- **Effect:** KafkaJS fails as in comparison-3, and its calls keep failing after the outage. Before, the retry succeeded during the outage.
  A joint run of the four other clients below had 40 timeouts, and its calls were complete only at the end of an outage of 60 s.
- **Cause:** as above. The journal records this cost for a batch that is "only in the object store", but it applies to every uploaded batch, also to the newest of an idle broker.
- **Script:** `retries-after-upload.py --outage`.

## What held

Each case ran once.

| Case | Result |
|---|---|
| @platformatic/kafka, kafka-python with gzip, Sarama and a renamed franz-go retry 1,000 partitions each, after an upload and after a kill (`--kill`) | No failure, loss or duplicate. After the upload, they had 1,109 timeouts |
| The same clients retry one record in an outage | No failure, loss or duplicate |
| KafkaJS with 1,000 partitions after that kill | No loss, but later calls get sequence errors, probably through J2. Before, it lost 500 records |
| brod with `min_bytes` of 1 and kafka-python without fetch sessions read a moved partition with aborted transactions, a quota and an outage of 25 s (`brod-with-min-bytes.py`) | Both received exactly the 2,700 committed records |

## Changes to existing tests, by reading

| Change | As strict as before |
|---|---|
| `SequenceRestartTest.acknowledgesNoEarlierSequenceOnceAnUnknownClientHasReusedOne` | Yes. The former last batch had a fenced epoch, so the test could not pass. The removed append in epoch 1 remains in `acknowledgesNoNewBatchAfterRestart` |
| The other changes to `SequenceRestartTest` | Stricter: one more parameter, and one expected failure fewer |
| `DuplicateTimestampTest` | **No.** It required that an unnamed client's retry succeeds in an outage. It was not wrong: the fix removed that behavior, and the test now covers only Java. The journal records the change. `timesOutUntilTheStoredBatchIsReadable` has the new answer, but no test here covers that client's append time after the outage |
| `BrodFetchTest` | Stricter. Both former cases remain, the expected failure must now pass, and Fetch 7 and a negative case are new. The negative case does not assert that its response is empty, so a fast read would pass it without reaching the rule |

At this commit, `README.md` still lists markers-2 and the former clients-1, and lacks the remainder of invariants-3.
`journal/bugs/J59-gaps-in-tests.md` names the removed `sendsARetriableErrorWithMinBytes`, and two tests that are no longer expected to fail.

## Untried leads

- kafka-python 2.3's iterator stalls under a consumer quota, with or without fetch sessions. It was seen in three runs, once for over 100 s. Its log shows a wait for the
  next metadata refresh, 5 minutes later. `poll(200)` is unaffected. This appears to be a client defect; Kafka was not compared.
- comparison-1 with transactional franz-go after a purge, and with @platformatic/kafka.
- `ProduceProcessor.reusingProducerId` ignores the epoch and the partition. After one purge, a renamed franz-go gets a sequence error for a true retry on that connection
  whose batch is compacted or has no known offset, and would store it twice.
- comparison-3 with many small producers after a takeover whose tail is already uploaded, or beside a cold replay. All share the 16 reads.
- Sarama before 1.48, which `77a014d5` is for, and brod before 4.4 were not run. KafkaJS 1.x may have brod's shape with Fetch 7.
