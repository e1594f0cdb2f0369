# Refusals of reused transactional sequences

A test of `b7e3ab24` and `a2954392`, at `f54d5817`. "Before" is the parent of `b7e3ab24`. librdkafka is 2.14.0 unless stated.
Call the scripts in `findings/refusals` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.

| Find | Effect | Caused by the fix | Script |
|---|---|---|---|
| refusals-1 | A committed transaction loses its first batch (B1, P9) | No. It is the open part of invariants-2, now shown with a real client | `refresh_hides_refusal.py` |
| refusals-2 | A refused commit blocks for 60 s | Yes. Before, it failed at once and fatally | `refused_commit_blocks.py` |
| refusals-3 | librdkafka 1.9.2 cannot complete an abort | Yes. Before, it failed at once and fatally | `abort_never_completes.py` |

refusals-2 and refusals-3 lose no data.

## refusals-1: a forced metadata refresh hides the refusal

**Trigger.** A default librdkafka producer aborts with two stored but unacknowledged records. Later, another broker freezes for 4 s, and its Kafka port
drops packets. After it resumes, the producer sends two batches of two records and commits. Its partition has not moved.

**Result.** The commit succeeds with the offsets `[None, None, 48, 49]`, and the first two records are not in the log. Both runs lost 24 of 48 records,
in all 12 producers. The code before the fix loses the same. Without the freeze, none is lost.

**Cause,** by reading. For 60 s after the detection of an unresponsive broker, `ProduceProcessor.forceMetadataRefresh` answers one batch of each existing connection with
`NOT_LEADER_OR_FOLLOWER`, before the partition checks it. The pipelined successor has the expected sequence and is appended. librdkafka infers the first batch's success.
So the owner creates the retriable error that [invariants-2](../bugs/invariants-2-librdkafka-inferred-success-batch-reused-sequences.md) needs, and no race is involved.

**Untried remedy.** Exempt librdkafka's transactional batches from the forced refresh, or those without an open transaction on the partition.
More generally, after a retriable error for a transactional batch, refuse its producer's later sequences on that connection until its retry.

## refusals-2: the successor of a refused batch blocks the commit

**Trigger.** After the same abort, the next transaction has seven records of 300 KB. Its first batch has more records than the abort left unacknowledged.

**Result.** The first batch gets `UNKNOWN_PRODUCER_ID` at once. The second ends with `_MSG_TIMED_OUT` after 60 s, and only then does `commit_transaction()` raise its error.
The producer then aborts and continues. Both runs took 60.2 s, and the control 0.1 s. `librdkafka_after_refusal.py` also shows it with a leader epoch above 0,
with librdkafka 1.9.2, and once in `abort_transaction()`.

**Cause,** inferred. The second batch starts after the expected sequence, so it is not `REUSED_SEQUENCE`, and gets a sequence error or a retriable one.
librdkafka queues it again after the purge, and sends nothing while the transaction requires an abort.

**Untried remedy.** After `REUSED_SEQUENCE`, answer `UNKNOWN_PRODUCER_ID` for the connection's further refused batches of that producer and epoch.

## refusals-3: librdkafka 1.9.2 cannot complete an abort without partitions

**Trigger.** That of invariants-4, with conda-forge's `python-confluent-kafka=1.9.2` in `OLD_PYTHON`.

**Result.** `abort_transaction()` raises `INVALID_PRODUCER_ID_MAPPING`, which requires an abort, in each of 15 calls at intervals of 1 s. An application that
follows that flag loops. It affected 3 and 1 of 40 producers, and none in the control. Before, 4 of 40 got the fatal `INVALID_TXN_STATE`.
`docs/reference/compatibility.md` says that the call succeeds with a new epoch.

**Cause,** inferred. This version repeats EndTxn instead of sending InitProducerId, and always gets the same error.

**Untried remedy.** Keep the fatal error for such versions, or accept their abort.

## The changed tests

| Test | Verdict |
|---|---|
| `SimulatedProducer` | The test was wrong. In seed 1425, the marker at offset 29 is stored again at 79, with the same checksum and timestamp. The refused retry is stored at 64, so its transaction had ended. A broker's `TransactionMarkerWriter` drops such a copy. The exemption requires the stored batch and a later marker, so it hides neither a lost write nor a refusal within an open transaction. The simulation does not require the refusal |
| `StoredClusterTest` | Sound. It reads the same five batches and expects the same offsets. It no longer sends a transactional retry to an open transaction of a stored fixture; clearing the flag only for ended transactions would keep that check |
| `commit_after_abort_loses_records.py` | Stricter: after an abortable error, the repeated transaction must commit. It fails before the fix and passes with it. A fatal error or a timeout of the commit still passes, as it did before, so it would not report refusals-2 |
| `kafka_python_commit_after_abort.py` | Sound. It accepts only the sequence error, and still requires the committed record. It fails before the fix and passes with it |

## What held

- `mixed_clients.py`: 17,170 transactions in two runs, with lost responses, resets, two kills and a pause each. No committed record was lost, repeated or reordered
  within its transaction, and no aborted one was delivered. The clients were Java 4.4.0, 3.9.1, 2.8.2 and 2.4.1, franz-go with the newest request versions and those of 3.6,
  librdkafka and kafka-python. None reported a refusal, so these runs test only for false refusals.
- `librdkafka_after_refusal.py`: in 72 cases, `read_committed` returned exactly the committed records, and no producer had a fatal error. Four showed refusals-2.

## Leads

- The triggers of refusals-1 other than the forced refresh: a failed verification, and a lost refusal.
- librdkafka 1.9.2 may loop in the same way after a transaction's timeout, which has the same error (frameworks-5). Versions between 1.9.2 and 2.14 were not run.
- Transactions of Sarama and KafkaJS, and a cluster of mixed releases, were not run.
- Java 2.8.2 and 3.9.1 with a delivery timeout of 2 s sometimes refuse an abort in the state `INITIALIZING`, before the fix too. Not compared with Kafka.
- kafka-python 2.3 hangs if it aborts with a batch in flight, on Apache Kafka too. It hung early in the first mixed run, so the second flushes before its aborts.
