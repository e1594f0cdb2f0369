# Independent test of the fix of interop-7

The test covered `96392b3d`, with the fix `7798a8fb` and the test change `554aed12`. It ended at its first find, a loss that the fix introduced.

## retries-1: a committed transaction is lost if it repeats the records of an aborted one

- **Promises:** B1, W1.
- **Introduced by the fix:** yes.
- **Trigger:** a transactional franz-go producer keeps its epoch between transactions, here through `kgo.MaxVersions(kversion.V3_7_0())`.
  The partition moves while the epoch's first batch is among the last five. The producer sends further batches, aborts, and calls `PurgeTopicsFromProducing`.
  It then sends the same records with the same timestamps in a new transaction, and commits. No topic setting changes.
- **Effect:** every send and the commit succeed, and nothing is stored. The first send reports offset 0, that of the aborted record.
- **Cause:** the abort marker erases the first batch's checksum, so the repeated sequence 0 has the evidence `OLD_SEQUENCE`, which used to be refused.
  After the move its offset is known, so `RequestAppender` now sets `needsRecordComparison`. `AppendTimeLookups` finds equal records and sets `SAME_CHECKSUM`,
  although the stored batch belongs to an aborted transaction. `SequenceRestartDetector` then lets all later batches pass as duplicates.
  By reading, only the first batch must be identical.
- **Relation to clients-1:** that bug loses up to five batches of a restart within the first five. This one has no such limit.
- **Suggested fix, not tried:** compare a transactional batch only if the stored one is at or above the start offset of its producer's open transaction.
  Refusing a duplicate below that offset might also close the transactional part of clients-1.
- **Script:** `retries/replay-after-abort.py`, with `TRANSACTION_REPLAY` set to a build of `retries/transaction_replay.go`.

| franz-go 1.22.5, three topics in each run | Committed, for each topic | Read with `read_committed` |
|---|---|---|
| With the fix | 20 | 0 |
| The fix's parent commit | 0; the first send gets `OUT_OF_ORDER_SEQUENCE_NUMBER` | 0 |
| With the fix and without the move (`--control`) | 0; the same error | 0 |
| With the fix and without `MaxVersions`, so that the abort raises the epoch | 20 | 20 |

## A Sarama run that lost one record

One run of `pipelines/sarama-moves.py` with Sarama 1.45.2 and `MOVE_COUNT=3` lost 1 of 38,478 acknowledged records. It is most likely the remainder of pipelines-1
that [its journal entry](../bugs/pipelines-1-sarama-before-1-48-lost-acknowledged.md) names: a reused sequence above 0 on a connection whose guard has seen no reused sequence 0.
That run has no request trace, so this is an inference.

- `record:8707` and `record:8686` were both acknowledged at offset 714 of partition 2, around the second move. So the broker took one for a retry of the other.
- Their contents differ, so neither the checksum nor the fix's comparison would accept that at sequence 0.
- The new leader kept answering that partition with `NOT_ENOUGH_REPLICAS` for 2 s. Once `SaramaSequenceGuard` is active, it answers gaps with a sequence error instead.

The README names a loss only for Sarama with its own `ClientID`. This producer had the default one, and no expected-to-fail test covers that case.

Two runs with `SARAMA_TRACE=1`, one with 8 producers and 5 moves and one with 10 producers and 12 moves, did not repeat it.
Of 991,375 acknowledged records, none was lost or stored twice, and one was reordered. `retries/trace_sarama.py` is meant to print the batches behind an offset that such a run reports twice;
neither run had one.

## SequenceRestartTest

By reading, it is as strict as before. No assertion, parameter or expected failure was removed or changed, and `storeBatches` sends the same requests for the former cases.

- With `flush.interval.ms=100`, no case is sure to compare a batch that is still in the former owner's WAL. The former cases' answers do not depend on where it is.
- No case is transactional, so none shows retries-1.

## Untried leads

- The same replay without a transaction, in an epoch that began on the previous release, whose checksum is also unknown.
- A restart whose first batch equals the stored one, timestamp included, and whose later batches differ. By reading, it passes as a retry with and without the fix.
- A first batch that stays unreadable, as after a lossy restore: franz-go would get `REQUEST_TIMED_OUT` without end.
- The comparison with compacted or erased batches, large batches, and moves or kills during the read.
- The delay of other partitions on a connection during an object store outage.
