# J20: the checker excused any sequence error after a purge

**State:** open. Tried without success.
**Expected-to-fail test:** `system-tests/scripts/reproductions/timeout_after_purge_is_fatal.py`

**Found by** the independent review of the tests. librdkafka before 2.3 ends if its first send after `purge()` times out and
the retry gets a sequence error. The checker excused that during any fault, without checking that the error was right.

**Fix.** The trace has the refused batch's base sequence. It must exceed the number of that producer's records in the final
log, which proves the gap. `RunChecksTest.detectsSequenceErrorWithoutAGapDuringAFault` shows the violation. An aged run
with 152 faults met the client's defect twice, both times with a real gap.

## The client's error

It stays open: `system-tests/scripts/reproductions/timeout_after_purge_is_fatal.py` is expected to fail.

**Cause,** from `rd_kafka_handle_Produce_error` of 2.0.2. A timeout or a lost connection advances `next_ack_seq` past the batch. The retry is then below it,
and `OUT_OF_ORDER_SEQUENCE_NUMBER` starts a new epoch only for a batch above it. A response can set it only to the end of the answered batch,
so none lowers it enough. librdkafka 2.3 no longer advances it (commit `0fd8e30e5`).

**Attempts,** with 2.0.2. The retry has the same bytes as a first attempt, and the broker may never have received that one. So each answer
also reaches producers that recover from the sequence error.

| Answer to the oldest batch after a gap | The script | Why it was not kept |
|---|---|---|
| Another permanent error, which starts a new epoch | Passes, with a failed record | The first send after any purge fails. `PurgedProducerTest` failed |
| Append it at the third attempt, and answer `DUPLICATE_SEQUENCE_NUMBER`, as for a producer that resumes | Passes | It extends [J19](J19-overtaken-batch-ends-resumed-librdkafka-producer.md) to producers that never purge. In the race of `StalledProducerThreadTest`, with one record stored before it, the overtaken record failed and the producer ended. Without the change, both records were stored in order |
| `UNKNOWN_PRODUCER_ID` | Not run | The source makes it fatal for a batch whose `retries` is above 0, and a timeout increments that |
| A retriable error without end | Not run | The record and those behind it fail at the delivery timeout, also after a purge without a fault |

By reading, it does not help to append only if the present owner has stored the producer's last batch: with two refused batches, the first can
be retried there while a stalled thread holds the second. Only a partition that has never moved excludes the race.
