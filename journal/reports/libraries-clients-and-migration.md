# Client libraries and the migration guide at f3cef24a

The scripts are in `libraries/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`. "The release" is 8f42828f.
All suggested fixes are untested.

## libraries-1: a delayed EndTxn still splits the next transaction if AddPartitionsToTxn precedes it

- **Promises:** P9, B1, and docs/reference/guarantees.md: a delayed EndTxn is refused if the client reports its name and the coordinator has not moved. A gap in the fix of J32.
- **Trigger:** a proxy delays a librdkafka producer's coordinator connection beyond `socket.timeout.ms` (5 s here), just before AddPartitionsToTxn.
  The application aborts, so EndTxn follows on that connection. The abort succeeds on a new connection. The delayed bytes arrive during the next transaction.
- **Effect:** that transaction's commit of `debit` and `credit` succeeds, and `read_committed` returns only `credit`.
- **Cause:** `TransactionCoordinator.addPartitions` binds the transaction to any connection that adds a partition, so the delayed AddPartitionsToTxn admits the EndTxn behind it.
- **Repeats:** 3 of 3 with librdkafka 2.14, and 2 of 2 with 2.0.2. **Control** (only EndTxn is delayed): both records, in 3 of 3.
- **Suggested fix:** let AddPartitionsToTxn and AddOffsetsToTxn bind only a transaction that they start. Its first EndTxn from any other connection then costs one retry.
- **Script:** `libraries/delayed-end-txn`.

## libraries-2: `check-copy` succeeds although acknowledged records behind an open transaction are not copied

- **Promise:** K8. A gap in the fix of connectors-1 to 3.
- **Trigger:** step 1 of the switch stops a producer inside a transaction, and another producer has written 100 records after its first one.
  The guide's last table asks to end transactions, but no step checks that. The window is the transaction's timeout: 60 s by default, and 15 minutes here.
- **Effect:** "All records of orders are copied", with 100 of 200 copied. The rest is lost if MirrorMaker stops within that window, and otherwise follows the new records.
- **Cause:** `read_records` in docs/guides/migration.md uses `read_committed`, so it ends at the last stable offset. The script takes an empty result for the partition's end.
- **Repeats:** 2 of 2. **Control** (the transaction is aborted): 200 of 200.
- **Suggested fix:** fail while the partition has an open transaction, which `kafka-transactions.sh describe-producers` shows.
- **Script:** `libraries/check-copy-open-transaction`.

## libraries-3: `check-copy` never ends while another topic is being mirrored

- **Promise:** K8. The guide switches one topic at a time, so this is its plain use.
- **Trigger:** `orders` is stopped and fully copied. Another topic gets one record a second.
- **Effect:** `check-copy orders` has no result after 70 s.
- **Cause:** it reads `mm2-offsets.kafka.internal` until that is idle for 10 s, and MirrorMaker appends to it in every transaction.
- **Repeats:** 2 of 2. **Control** (no other traffic): it succeeds in 20 s.
- **Suggested fix:** read that topic only up to its end offsets at the script's start.
- **Script:** `libraries/check-copy`.

## libraries-4: a Java producer waits 30 s at a frozen former leader (regression)

- **Promise:** M14. No row of docs/internals/failover.md covers it.
- **Trigger:** a default Java 4.4 producer has a busy topic on broker 0, and a quiet one on broker 1. The quiet one moves to broker 0. Broker 1's host freezes
  before the producer's next refresh, which may take 5 minutes. The producer then sends to the quiet topic.
- **Effect:** the send takes 30 s. On the release it takes 1.8 to 2.1 s (3 of 3).
- **Cause:** `UnresponsiveBrokerDetector.recordAffectedTopics` (24d7a0c6) uses the broker's last view, but the producer's cached leaders are older.
- **Repeats:** 3 of 3, and not in a run whose move came 2 s after the producer's start, when it probably refreshed. **Control** (no move): 2.1 and 2.3 s.
- **Suggested fix:** also count topics of which the failed broker led a partition in the last 5 minutes.
- **Script:** `libraries/producers-during-freeze`.

## libraries-5: KafkaJS sends to many topics fail without any fault or move (regression)

- **Promises:** K1, K5.
- **Trigger:** a default KafkaJS 2.2.4 producer sends its first record to each of 500 existing topics, one every 20 ms, beside calls to a topic that it already uses.
- **Effect:** about 260 of 610 calls fail after 30 s with "Timeout while acquiring lock", also for the topic in use. With 100 topics in 7 s, calls take 7.4 s.
  On the release none fails, and the slowest takes 24 ms.
- **Cause:** KafkaJS refreshes once for each new topic, under a lock that every `send()` needs. `KafkaJsRacks.awaitConcurrentCalls` (695f0bf7) adds 100 ms to each refresh.
- **Repeats:** 3 of 3. **Control** (the topics were used before): no failure, and at most 32 ms.
- **Suggested fix:** delay a refresh only if a requested topic's leader changed recently.
- **Script:** `libraries/kafkajs-refresh`.

## libraries-6: `check-copy` can refuse a fully copied topic that has a consumer group (seen once)

- **Promise:** K8.
- **Trigger:** `clients/migration-positions`, copied beside `clients/cluster.sh`. Three groups have positions in its topic `plain`.
- **Effect:** "Partition 0 is not copied from offset 1", although all 100 records are copied, in 1 of 2 runs. No control was run.
- **Cause, by reading:** the `awk` key `"partition":0,"topic":"plain"` also matches the checkpoint connector's entries, whose key has a group and whose offset is always 0.
  The last match wins, so the result depends on the order in which the offsets topic's partitions are read.
- **Suggested fix:** also require `MirrorSourceConnector` in the line.

## The replaced tests

Compared with the release by reading. Only `clients/migration-positions` was run.

| Test | Result |
|---|---|
| `clients/migration-positions` | Justified and as strict: the groups, waits and assertions are unchanged, and it adds the guide's new steps and more cases. It runs `check-copy` only after MirrorMaker has stopped, so it misses libraries-3. It failed in 1 of 2 runs (libraries-6). It needs `cluster.sh` beside it, and without that continues with an empty `$directory` and writes to `/bin`. `findings/index.tsv` lists no migration script |
| `BrokerIsolationTest` | Justified and as strict: the old assertion required clients-3. It still requires the close, and now also an open connection before Metadata |
| `KafkaJsMoveTest` | Stricter: the old case keeps its moves, kill and set comparison, with 10 records per call. Both expected failures are new cases |
| `MetadataProtocolTest` | It keeps every assertion and adds two, but follows a narrower rule: a rebootstrap was required for any topic, and now only for one that the frozen broker led. record-2 justifies a change, but the dropped case includes libraries-4 |

## What held

- Transactions of librdkafka 2.0.2 and 2.14 and of Java 2.8.2 and 4.4 (without `flush()`), through three moves and three kills, with a reconnection
  before every fifth EndTxn: 324 commits were complete, no aborted record was visible, and no call failed. A stateless Streams 4.4 application with exactly-once copied 274 of them, all of its input, exactly.
- KafkaJS with the bootstrap address and 200 calls a second lost nothing in 15 moves, with or without keys. The release lost 23 records without keys.
  Duplicates rose from 3% to 10%. Refreshes without a move caused none.
- A Java consumer with `poll(Duration.ZERO)` every 2.5 s bootstrapped during those kills.
- After two `abandon-wal` in a cluster of the current version, `read_committed` returned only the committed records. The log showed no scan.

## Untried leads

- `commitTransaction()` and `sendOffsetsToTransaction()` of Java 4.4, called 4 s after their coordinator froze, took 28 to 30 s. So they did on the release, and also when the frozen
  broker led one of the producer's topics, which the new row of docs/internals/failover.md excludes. The cause was not traced.
- One KafkaJS call a second to a missing topic made 126 to 1,253 calls to another topic fail (3 of 3). On the release that happened in 1 of 3 runs, to 103 calls.
- A KafkaJS refresh that fails replaces no broker object, so a retry after it should still lose records without a key.
- `check-copy` also takes a read from Kafka that times out for the partition's end.
- Two delayed EndTxn requests on one connection: the first one binds the transaction for the second.
- Other clients that send Metadata 6, and KafkaJS with TLS or a round trip above 100 ms, were not run.
- `Version1TransactionScanner` was only read, also against key compaction and earlier lost ranges. That showed no defect.
