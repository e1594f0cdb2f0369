# invariants-1: a committed transaction lost records that passed for retries of an aborted one

**Found by** the independent test of invariants. librdkafka and kafka-python lost a response, aborted, and committed their next transaction.
Its first batch was acknowledged with the offsets of aborted records, and was not stored.

**Cause.** Both clients reuse the sequences of batches that an abort discards, in the same epoch. The duplicate check ignored markers.

**Fix.** A transactional batch with an earlier sequence is a duplicate only if its offset is in the producer's open transaction.
Every other one has the status `REUSED_SEQUENCE`. The check follows all three sources of duplicates: the last five batches, the former owners' batches
and older sequences. It uses only stored state, so it holds after a move or takeover. A delayed retry from before the marker is refused and changes nothing.

librdkafka gets `UNKNOWN_PRODUCER_ID`, after which it aborts with a new epoch; a sequence error would be fatal. Other clients get `OUT_OF_ORDER_SEQUENCE_NUMBER`.

| Rejected option | Reason |
|---|---|
| Appending the batch | A delayed retry of an aborted batch would be committed |
| `UNKNOWN_PRODUCER_ID` for every client | kafka-python restarts at sequence 0 and still allows the commit |

**What remains.** For a sequence before the last five batches, only an upper bound of its offset is known. It can pass for a duplicate if the open transaction
already has over five batches, interleaved with other producers' records. Neither client has that many batches in flight. See also [invariants-2](invariants-2-librdkafka-inferred-success-batch-reused-sequences.md).

**Cost.** The transaction fails. kafka-python 2.3 never requests a new epoch, so its sends to that partition fail until the application creates a new producer. No format changes.

**Tests.** `ReusedSequenceTest`, `SequenceRestartTest.refusesSequencesOfAnAbortedTransactionAtTheFirstAttempt`, and
`commit_after_abort_loses_records.py` and `kafka_python_commit_after_abort.py` in `findings/invariants`.

**Changed tests.** `StoredClusterTest` clears the transactional flag of the retries with which it reads a producer's last five batches, and expects the same results.
`SimulatedProducer` accepts the new status if the reference log has that batch and a later marker of its producer.
