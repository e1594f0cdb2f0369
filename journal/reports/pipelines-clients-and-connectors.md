# Clients and connectors at 5a5df216

The worst bugs come first. The scripts are in `pipelines/`, and need a Python with confluent-kafka and kafka-python. `--kafka` runs a trigger on Apache Kafka 4.4.
Build the Go programs against the library version to test, and name the binaries in `SARAMA_PRODUCER` and `KAFKA_GO_READER`.
These runs used the libraries' release tags, or Debian's package for Sarama 1.22.1, with other versions of their dependencies than they pin.

## pipelines-4: a Sarama producer that resumes after its expiry loses thousands of acknowledged records

| | |
|---|---|
| Promises | B1, P4 and K5. docs/reference/compatibility.md lists Sarama from 1.22.1 with `Idempotent=true` and `Retry.Max=50` |
| Trigger | An `AsyncProducer` with those settings sends about 1,300 records a second to 12 partitions, stops for longer than `producer.id.expiration.ms` (5 s here, 1 day by default), and continues. No move or broker fault |
| Effect | Sarama 1.43.3 and 1.45.2 lost 1,524 to 3,844 acknowledged records each, nearly all reported with another record's offset. About 1,000 more failed, and some were reordered. The loss continued until the producer ended, 20 s later |
| Repetitions | 6 of 6 producers, in two runs. 1.22.1, 1.46.3, 1.47.0, 1.62.0, kafka-python and aiokafka passed |
| Control | The same stop with the default expiry lost nothing |
| On Kafka | The same stop and expiry lost nothing, and no send failed |
| Script | `pipelines/sarama-moves.py --expiry` |

Before 1.46.3, Sarama's `flushRetryBuffers` sends the records that it buffered during a retry with sequence 0. After a failed record, it also starts a new epoch
while queued records keep their old sequences. The broker triggers that defect, sustains it and acknowledges its batches. `SARAMA_TRACE=1` logs the requests.

1. `RetryTracker.recordOutcome` answers the expired producer with `NOT_ENOUGH_REPLICAS`, where Kafka appends. That starts Sarama's retry state.
2. It gives the same answer for each resulting sequence gap, where Kafka's error is final. So the retry state returns, with more records at sequence 0. One producer passed epoch 450.
3. `ProducerTable.checkSequence` answers a new batch as `DUPLICATE` if a recent one has its sequence and count. For sequence 0 the partition can find
   `DIFFERENT_CHECKSUM`, but `ProduceProcessor.detectSequenceRestart` uses that only for franz-go.
4. `OLD_DUPLICATE` acknowledges new records at sequences 1 and above, where Kafka returns a sequence error: up to 37 per producer in all runs, and none on Kafka.
   `SequenceRestartDetector` refuses such a batch once. Sarama repeats it alone, and gets `DUPLICATE_SEQUENCE_NUMBER`.

With `Version = V2_1_0_0`, Sarama sends no software name. Its default `client.id` is `sarama`.

## pipelines-1: one move has the same effect, and kills reach Sarama up to 1.47

| | |
|---|---|
| Promises | B1, B5, P1 and K5 |
| Trigger | That producer's 12 partitions move once. No fault |
| Effect | Sarama 1.43.3 and 1.45.2 lost 2,122 to 3,771 acknowledged records each (15 to 43%). The loss continued until the producer ended, 20 s after the move |
| Repetitions | Every such producer in four runs, two of them with several moves. The control, without a move, stored all 117,902 records |
| With kills | In two runs (`--kill` and `--mixed`), 1.38.1 lost 5,397 and 6,496 records, and 1.46.3 and 1.47.0 lost 1,058 to 1,652. 1.22.1 lost none, but failed 14,215 and 21,792 sends. 1.48.2 and 1.62.0 passed both. These were not compared with Kafka |
| On Kafka | The same move lost 375 to 431 records (2%), within about 3 s |
| Script | `pipelines/sarama-moves.py` |

The cause is that of pipelines-4, with the move in place of step 1. Step 2 accounts for nearly all of the loss: beside three stock producers that lost 2,122 to 3,771 records,
three copies that were changed to take `NOT_ENOUGH_REPLICAS` as final lost 0, 0 and 6.

## pipelines-2: kafka-go rereads a quiet compacted partition without end

| | |
|---|---|
| Promises | W7, K1 and K5 |
| Trigger | A compacted partition's last write is a tombstone, and nothing follows it until key compaction has removed it. No move or fault. The script shortens the topic's and the maintenance's intervals |
| Effect | At the partition's end, a kafka-go 0.4.51 `Reader` with default settings returns to offset 1 without an error, again and again. In 10 s it received 47,178 records from a partition of 10 |
| Repetitions | 3 of 3 runs; an expired transaction marker had the same effect. The control, which ends with a value, delivers each record once |
| On Kafka | The last batch is in the active segment and kept its record. Each record arrived once |
| Script | `pipelines/empty-last-batch.py --kafka-go` |

Tidelog compacts up to the partition's last offset, and `KeyFilter.filterBatch` keeps the last batch without records. `EmptyBatchSkipper` returns that batch alone,
because nothing follows it. kafka-go's `Batch.readMessage` then continues at `lastOffset + 1`, where `lastOffset` is still 0, since only a record sets it.
By reading, the batch of `ChainReader.replaceEmptyResult` has the same effect. Keeping the last batch's records should avoid this trigger and that of pipelines-3.

## pipelines-3: kafka-python and aiokafka fail at the end of a quiet compacted partition that transactions wrote

| | |
|---|---|
| Promises | P10, W7, K1 and K5 |
| Trigger | The partition's last transaction only deleted keys or was aborted, and nothing follows it until its marker has expired. No move or fault |
| Effect | With `read_committed`, kafka-python 2.3.0 raises `RuntimeError: StopIteration raised unpacking messageset`, and aiokafka 0.10.0 `KafkaError: Control batch did not contain any records` |
| Repetitions | 3 of 3 runs for kafka-python, and 1 of 1 for aiokafka. The control passes |
| On Kafka | The marker kept its record, and kafka-python read everything |
| Script | `pipelines/empty-last-batch.py` |

`KeyFilter.filterBatch` removes the marker's record, and `BatchRewriter.rewriteBatch` leaves the control flag on the empty batch. Both clients read the first record of every control batch.
Kafka may produce such a batch in a segment that a later write has closed; that case was not run.

## pipelines-5: listings omit groups and transactions while a broker is filled

| | |
|---|---|
| Promise | K1. The known issue listener-2 names only a pause. `journal/bugs/connectors-4-listings-omitted-groups-transactions-during-scale.md` predicts this race. Not compared with Kafka |
| Trigger | A default Java 4.4 Admin client lists 100 groups and 100 transactional ids every 20 ms, while a broker is added or a killed one returns |
| Effect | A listing succeeded with 95 to 97 entries in a scale-out, and with 49 to 99 after a restart |
| Repetitions | 2 of 2 runs each. The control had no incomplete listing |
| Script | `pipelines/listings-during-scale-out.py`, and with `--kill`. It depends on a race |

In a traced scale-out, the target answered with no group just before its moves began. `ShardTable.requireCompleteListing` made the sources refuse until the moves had ended, 350 ms later.
The client retries only those.

`listTransactions()` also fails with `IllegalArgumentException: Unexpected key set` for about 0.4 s when a broker joins or is killed: in 3 of 6 additions without any fault.
The exception is the client's, and names that broker. Why a joining broker causes it was not traced.

## pipelines-6: Streams ends when a broker fault delays its commit beyond 10 s, as on Kafka

| | |
|---|---|
| Promises | W10 and K7 |
| Trigger | An `exactly_once_v2` transaction times out (10 s by default) after its last write and before EndTxn arrives |
| Effect | The commit gets the fatal `INVALID_TXN_STATE`, and the stream thread ends. No data was wrong |
| Repetitions | Under load, once after a kill of all brokers, once after a broker's freeze and once after the client's pause. The script's one run showed it, and its control passes |
| On Kafka | The same |
| Script | `pipelines/commit-after-timeout.py` |

`TransactionTransitions.endWithNewEpoch` takes the commit for a retry with the wrong outcome, because `abortAfterTimeout` stores the producer as `previousProducer`.
Streams recovered when a write met the timeout first and got `INVALID_PRODUCER_EPOCH`.

## What held

- **`pipeline-load.py`** runs two distributed Connect workers with two exactly-once file sources, two sinks (classic and KIP-848) and MirrorMaker's exactly-once source connector.
  Beside them run stateful exactly-once Streams with both protocols, and a KIP-848 copier with a regular expression. Key compaction runs every few seconds, and partitions and coordinators move every 4 s.
  Three runs (Kafka 4.4.0 twice, 4.1.1 once; one without the watchdog) had 68 events: kills and pauses of nodes and clients, deleted state directories, resizes and reconfigurations.
  Of 180,640 input records, none was repeated or reordered in a topic, no count was wrong and no deleted key returned. Two runs delivered everything.
  The first lacked the last 28 lines of the source with `transaction.boundary=interval`. Connect appears to commit those only after a further record, which the later runs supplied.
- **`group-history.py`**: 407 random sequences of 80 steps mixed classic, KIP-848 and streams members, conversions, static members, plain and transactional commits, topic re-creation and moves.
  319 of them ran under kills and pauses. No offset, assignment or description was wrong.
- Idempotent and transactional producers of Java 2.1.1, 2.4.1, 3.3.2, 3.9.1 and aiokafka, and idempotent ones of kafka-python and franz-go, stored every record once and in order through six moves, three kills and three pauses.
  Transactional kafka-python hung after its transaction coordinator was killed, without using offsets. The log matches the second cause of clients-8, whose known issue names only `send_offsets_to_transaction()`.
- Flink 2.0 with its exactly-once sink, with both naming strategies, copied 15,143 records exactly through job restarts, moves, kills, pauses and a resize.
- Readers of Sarama 1.22.1, 1.45.2 and 1.62.0, KafkaJS, kafka-python, aiokafka and kcat got the right offsets from trimmed, compacted and transactional partitions, through moves in an object store outage.
  So did kafka-go without transactions; it also delivers markers.

## Earlier reports' leads

| Lead | Report | Result |
|---|---|---|
| Other clients that restart a sequence within an epoch | clients | Tried: pipelines-1 and pipelines-4 |
| clients-6 in Connect and Streams | clients, connectors | Tried with 4.1.1 through two resizes: no failure |
| `REBOOTSTRAP_REQUIRED` with a pattern subscription | clients, connectors | Tried with KIP-848 only: held. By reading, a request for all topics is exempt |
| Other clients that send Metadata 6 | clients, connectors, libraries | kafka-go only read records. No such producer ran |
| franz-go with the leader epoch of clients-2; `client.rack` with zones | clients, connectors | Not tried |
| Config changes from a stale view; MirrorMaker's record size | clients | Not tried; they became admin-2 and connectors-3 |
| Streams, Connect, MirrorMaker and Go clients under faults | connectors | Tried, without network cuts. Kafka's tools were not run |
| `Unexpected key set` | connectors | Tried: see pipelines-5 |
| Group conversions during moves | connectors | Tried: held |
| A commit takes 30 s after its coordinator froze | libraries | Not measured. A freeze led to pipelines-6 |
| KafkaJS refreshes, missing topics and TLS; `check-copy`; two delayed EndTxn; `Version1TransactionScanner` | libraries | Not tried |
| `requireCompleteListing` with an offline partition | listener | Tried with kills: pipelines-5. A stalled attempt was not tried |
| Its other leads | listener | Not tried |
| Other exceptions in `GroupMetadataPublisher` | guards | Tried with topic deletion, re-creation and growth: held |
| Its other leads, on memory, certificates and security under faults | guards | Not tried |

## Leads that were not tried

- pipelines-4 through the other sources of `NOT_ENOUGH_REPLICAS`: a re-created topic, an eviction and a full producer budget. Sarama's `SyncProducer` with concurrent calls, and its transactions.
- MirrorMaker's checkpoint connector through moves, and the migration guide with a streams group, for which it has no step.
- A transactional producer's epoch reaches 32,767 during a move, which takes Streams about an hour. Reading showed no defect.
- kafka-go at an empty batch before a lost range or the last stable offset.
- Clients that restore a table until they receive the record at the end offset minus 1, which key compaction can remove here.
- The KIP-848 copier of 4.1.1 got `ILLEGAL_GENERATION` once for TxnOffsetCommit, soon after its start. Not traced.
