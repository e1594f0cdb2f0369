# Reused sequences, classic groups after a move, and recorded clients (commit 21e24a55)

Scripts are in `findings/invariants`. Call each as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
The worst find comes first. Every find uses default cluster settings, and no suggested fix was tried.

## invariants-1: a committed transaction loses records, because they are taken for retries of an aborted one

- **Promises:** B1, W1, P9, K5.
- **Trigger:** a default transactional producer of librdkafka 2.14 or kafka-python 2.3 loses the response to a stored batch, as in a connection reset.
  The application aborts before the retry. The next transaction's first batch to that partition has the same record count.
- **Effect:** the sends and the commit succeed, with the offsets of the aborted records. The batch is not stored, and consumers receive only the rest of the transaction.
- **Cause:** the abort discards the queued batch, and the client reuses its sequences in the same epoch. `ProducerTable.checkSequence` answers `DUPLICATE`,
  although a marker of that producer follows the stored batch. Unlike clients-1, this happens at any sequence and needs no explicit purge.
- **On Kafka 4.4:** the same if that batch is the transaction's only one (`RECORD_COUNT=2`). With a second batch, Kafka failed the commit.
- **Suggested fix:** never acknowledge a transactional duplicate whose offset precedes the producer's open transaction. Use an error that is not retriable, because of invariants-2.
- **Scripts:** `commit_after_abort_loses_records.py` and `kafka_python_commit_after_abort.py`, each in 2 of 2 runs. Their controls call `flush()` before the abort, and passed.

## invariants-2: the same loss with different record counts, which Kafka does not have

- **Promises:** B1, W1, P9, P10, K1.
- **Trigger:** as above with librdkafka, on a partition whose leader epoch is above 0. The first new batch matches no stored one, and a pipelined batch starts at the expected sequence.
- **Effect:** the first batch is reported as delivered without an offset, the commit succeeds, and that batch is not stored.
- **Cause:** `RetryTracker.recordOutcome` replaces `OUT_OF_ORDER_SEQUENCE_NUMBER` with `NOT_ENOUGH_REPLICAS`, also for a sequence below the expected one.
  The next batch is appended, and librdkafka takes its success as an acknowledgement of the earlier batch. At leader epoch 0, and on Kafka 4.4, the commit fails instead.
- **Suggested fix:** send no retriable error for a transactional batch whose sequence was stored before the producer's last marker.
- **Script:** `CASE=implicit commit_after_abort_loses_records.py`, in 2 of 2 runs. Its control passed.
- **With kills only:** `aborts_during_kills.py` needs no packet filter. Its 24 producers abort half of their transactions through four broker kills.
  One run lost 2 of 65,330 committed records, reported without an offset as here. Another lost 3 of 72,660, at the offsets of aborted records as in invariants-1.
  They also had 7 and 4 fatal sequence errors. The control, with the same kills and `flush()`, lost none of 81,840 and had no error.

## invariants-3: an idempotent KafkaJS producer loses the send that follows a failed one

- **Promises:** B1, W1. `docs/reference/compatibility.md` advises against `idempotent: true`, but says that sequential calls to one partition lose nothing. J2 and J3 need a move.
- **Triggers:** a call fails although one of its batches is stored, and the next batch to that partition has the same record count.
- **Effect:** `send()` resolves with the earlier record's offset, and its own record is not stored. Kafka 4.4 does the same.
- **Cause:** after any failed request, KafkaJS 2.2.4 takes back the sequences of all its partitions. The broker has a checksum only for the batch at sequence 0.
- **Suggested fix:** compare a KafkaJS duplicate's keys and values with the stored batch.

| Script | The failure | Runs | Control |
|---|---|---|---|
| `kafkajs_send_after_refusal.py` | No fault. Another partition of the request gets `MESSAGE_TOO_LARGE` | 2 of 2 | Passed |
| `kafkajs_send_after_failure.py` | One partition. The response is lost, and an outage of about 8 s exhausts the default retries | 2 of 2 | Passed |

## invariants-4: a librdkafka abort after its coordinator has moved ends the producer

- **Promises:** P10, B5, K5.
- **Trigger:** no fault. After a commit, a scale-out or drain moves the coordinator. The producer aborts its next transaction within milliseconds of the first send.
- **Effect:** `abort_transaction()` raises the fatal `INVALID_TXN_STATE`. `frameworks.md` saw this without tracing it. Not run on Kafka.
- **Cause:** the coordinator gets an abort in `COMPLETE_COMMIT`, and `TransactionTransitions.endWithSameEpoch` refuses it.
  By inference, the former coordinator refused AddPartitionsToTxn, and the abort canceled its retry.
- **Suggested fix:** answer such an abort from librdkafka with `INVALID_PRODUCER_ID_MAPPING`, as for frameworks-5.
- **Script:** `abort_after_coordinator_move.py`: 13 of 60 producers, 1 of 20 in an earlier run that aborted later, and 0 of 60 in the control.
  `FAULT=drain aborts_during_kills.py` had four in four restarts.

## invariants-5 to -7: a plain move discards state of a classic group

A move reloads the group from its last record, which Kafka's coordinator writes at the leader's SyncGroup. Each find breaks G2, with Java 4.4 consumers and no fault.
Each showed in 4 of 4 groups in two runs, and in 0 of 3 without the move. Kafka 4.4 did the same after a reassignment, but Tidelog moves coordinators in every drain.

| Id | Trigger | Effect | Lost state | Script |
|---|---|---|---|---|
| invariants-5 | A group of default consumers has moved at any time since its last rebalance. A consumer with only `CooperativeStickyAssignor` joins, as in the usual rolling change | Its `poll()` throws `InconsistentGroupProtocolException` | The members' protocols other than the selected `range` | `move_discards_assignors.py` |
| invariants-6 | A static member restarts during a rebalance, and the group moves before the leader's SyncGroup. The script's leader needs 3 s for each poll's records | The only running instance ends with `FencedInstanceIdException` | Its new member id | `move_fences_static_member.py` |
| invariants-7 | `removeMembersFromConsumerGroup()` succeeds for a stopped static leader, and the group moves before the others rejoin | The member returns. With a session timeout of 10 minutes, its partitions had no consumer after 100 s | The removal | `move_restores_removed_member.py` |

**Suggested fixes:** for -5, defer the join and start a rebalance, in which the loaded members send all their protocols. For -6 and -7, store the change before its response.

## invariants-8: a conversion during a second rebalance still ends a classic member

- **Promise:** G2. The fix of positions-1 in `a1cd70b7` is incomplete.
- **Trigger:** no fault. A member with the default assignors polls every 3 s in a group that has selected `cooperative-sticky`. Between its JoinGroup and its SyncGroup,
  another classic member joins, and then a KIP-848 consumer.
- **Effect:** its `poll()` throws `KafkaException: Unexpected error from SyncGroup`. Kafka 4.4 does the same.
- **Cause,** by reading: in `PREPARING_REBALANCE`, `CorrectedShard.isConvertible` does not wait for members whose SyncGroup of the previous join is still to come.
- **Suggested fix:** in that state, require that each member whose first protocol is not the selected one has joined again.
- **Script:** `conversion_ends_classic_member.py`: 4 of 4 groups in two runs, and 0 of 3 in the control.

## What held

`invariants/run` records Java clients under the faults of `record/run`, with drains and scale-outs. It has idempotent producers, of which one must split its batches,
transactions, exactly-once copies with static and dynamic members of both protocols, readers that seek, lookups and commits. An admin client moves partitions,
deletes records, and changes `cleanup.policy` and `compression.type`. No run had a violation, and every client resumed within 31 s after its faults.

| Options of `invariants/run` | Faults | Resizes | Sends | Committed transactions | Deliveries |
|---|---|---|---|---|---|
| `--seed 1 --duration 120` | 21 | 2 | 84,920 | 411 | 283,168 |
| `--seed 2 --duration 330`; reservations not enforced | 53 | 2 | 339,388 | 1,410 | 2,069,366 |
| `--seed 3 --duration 200 --bulk-bytes 300000`; 3.1 GB into WALs of 512 MiB; faults of brokers, connections and volumes | 36 | 4 | 250,228 | 2,555 | 1,745,638 |
| `--seed 4 --duration 330 --profile default --bulk-bytes 40000` | 64 | 4 | 480,449 | 5,964 | 5,344,079 |

`acceptance/run --seed 31001 --duration 300 --brokers 3` had no violation in 190,122 acknowledged sends, 25 faults and 4 resizes.
It only counts librdkafka's fatal errors, and two of those led to invariants-1, -2 and -4.

`check_trace.py --mutations` detects 8 of 8 alterations of a trace. An earlier form of one went undetected, because it lowered a slow lookup's answer to a value that was still allowed.

| Promises | Coverage |
|---|---|
| B1 to B4, W1 to W4, W7, W8, W10, P1, P9, P10, G1, G2, H6 to H8, H12, H13 | Checked with Java 4.4. Retention and compaction only for not being early; dense offsets in one topic; G2 without streams groups, and with members that restart after an error |
| B5, B8, B11, W11, M1 to M8, M10, M11, M19, H3, H4, H20, C1, O10 | Exercised without their time limits, because the load was often 3 per core |
| All others | Not checked |

## Untried leads

- invariants-1 to -3 with librdkafka 2.0.2, aiokafka, Sarama, @platformatic/kafka and KafkaJS transactions, and with kafka-python after a finite `retries`.
- invariants-2 through `DUPLICATE_SEQUENCE_NUMBER` or the former owners' batches, and invariants-1 after a retired WAL's `REQUEST_TIMED_OUT`.
- librdkafka's abortable "skipped sequence numbers", which occurred three times in the acceptance run and was not traced.
- By reading, a move may also discard a streams group's shutdown request. invariants-5 and -6 were not run with librdkafka, Streams or Connect.
