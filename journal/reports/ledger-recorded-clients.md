# Findings from recorded clients and the remaining leads (commit 30a5a83b)

Scripts are in `ledger/`. Call each as `PYTHON=.tools/python/bin/python SCRIPT LAUNCHER PORT DIRECTORY [--control]`. Those of ledger-3 and ledger-6
need the launcher of `8f42828f` in `OLD_LAUNCHER`. Each find showed in 2 of 2 runs, and its control passed. No run lost an acknowledged record from the log.
The worst come first.

## ledger-4: KafkaJS receives aborted records if two transactions overlap

- **Promises:** P9, K5. It is a client defect, and Apache Kafka 4.4 gave the same result. The known issues do not name it.
- **Trigger:** default settings, no fault. Two transactions write to one partition, and the later one aborts first.
- **Effect:** a KafkaJS 2.2.4 consumer, which is `read_committed` by default, received all 5 aborted records of the earlier transaction.
- **Cause:** `filterAbortedMessages` compares each record only with the first remaining entry of `aborted_transactions`, and takes at most one entry per record.
  `FetchResponseWriter.beginRecords` sends the entries in the order of their markers.
- **Suggested fix:** order the entries by their first data batch in the response, with those that have none last. By reading, sorting by `firstOffset` still
  fails when a Fetch starts inside both transactions.
- **Control:** the transactions abort in the order of their starts.
- **Script:** `kafkajs_receives_aborted_records.py`.

## ledger-2: a commit with leader epoch 0 in a re-created topic makes a Java consumer skip to the end

- **Promises:** W7, K1.
- **Trigger:** default settings, no fault. A group's offset in a re-created topic is committed with leader epoch 0. The script uses Java's Admin client.
  By reading, Sarama's `OffsetCommitRequest.AddBlock` always sends that epoch, and a topic whose name only shares the 16-bit hash of a deleted one is affected too.
- **Effect:** a default Java consumer logs a truncation, resets to the end and receives 0 of 90 records. On Kafka 4.4 it receives all 90. librdkafka was not affected.
- **Cause:** the topic's epochs start above 0, and `OffsetForLeaderEpochHandler.findEpochEnd` answers -1 below `firstLeaderEpoch`.
- **Suggested fix:** store epoch 0 as -1 if it is below `firstLeaderEpoch`. That answer also exposes a late commit from a consumer of the deleted topic (P12),
  so the change should not apply to members that track epochs.
- **Control:** the topic has no predecessor.
- **Script:** `epoch_zero_commit_skips_records.py`.

## ledger-1: a kept cold result gives aborted records to a `read_committed` Fetch

- **Promises:** P9, P10.
- **Trigger:** no fault. A `read_uncommitted` Fetch starts a cold read of an open transaction and returns empty. The transaction aborts, and within 10 s the same
  connection fetches that offset with `read_committed`. This needs a client or proxy that mixes isolation levels on one connection; the script sends raw requests.
- **Effect:** the response has the aborted batch and an empty `aborted_transactions`.
- **Cause:** `FetchEvaluator.evaluateEntry` compares the read's limit with the current last stable offset, but the result's aborted transactions date from the read's start.
- **Suggested fix:** discard a cold read when the isolation level changes.
- **Control:** the second Fetch uses another connection.
- **Script:** `cold_result_hides_abort.py`.

## ledger-3: the upgrade makes an idle librdkafka consumer of a re-created topic skip records

- **Promises:** W7, P12. The fix of core-1 leaves this case.
- **Trigger:** a consumer gets its start position from `8f42828f`, and has no record yet. It is paused while the cluster restarts with this release and gets records.
- **Effect:** it receives 0 of 20 records with the default `auto.offset.reset`.
- **Cause:** by reading, its position still has epoch 0, which gets the answer of ledger-2.
- **Control:** the same restart with this release on both sides.
- **Script:** `previous_release_positions.py`.

## ledger-5: a transaction coordinator's power loss is fatal for a default librdkafka producer

- **Promises:** M14, M15. J9 covers waits of 60 s, but the table in `docs/internals/failover.md` lists librdkafka only before 2.10, and no fatal error.
- **Trigger:** default settings. The coordinator's host loses power before `commit_transaction()` of librdkafka 2.14.
- **Effect:** the call takes 60 s, the transaction times out, and the producer fails with `_FENCED`. In a recorded run, a retry then connected to the same host,
  and that commit took 118 s. Not compared with Kafka.
- **Cause:** by the client's log, EndTxn waits on the coordinator's own connection, which the forced metadata refresh does not close. `socket.timeout.ms` and
  `transaction.timeout.ms` are both 60 s.
- **Control:** after a kill of the process, the commit takes 0.3 s.
- **Script:** `silent_coordinator_fences_producer.py`.

## ledger-6: a re-created topic inherits an offset of the previous release

- **Promise:** P12.
- **Trigger:** `8f42828f` stored an offset with a retention time. After the upgrade, its topic is re-created while a transaction has a pending offset for the
  same key, and that transaction aborts.
- **Effect:** the new, empty topic has the committed offset 1,000.
- **Cause:** `RetainingOffsetManager.onTopicsDeleted` omits the key's tombstone. The offset has no topic id, so neither OffsetFetch nor the next load hides it.
- **Control:** the transaction aborts before the deletion.
- **Script:** `previous_release_offset_inherited.py`.

## Recorded runs

`ledger/run` records Java transactions that exhaust their producer epochs, time out or are fenced, and consumers that seek and pause with random fetch sizes.
`check_ledger.py` compares every read and committed offset with the sends and outcomes. It reported each of five alterations of a record.

| Run | Options | Faults | Sends | Result |
|---|---|---|---|---|
| `ledger/run` | Extents of 16 KiB | 22 | 71,063 | No violation |
| `ledger/run` | `--store-outages`, a hot cache of 32 MiB, records of up to 12 MB | 19 | 68,082 | No violation |
| `ledger/run` | `--profile default`, `memory.bytes=1536MiB`, records of up to 18 MB | 25 | 64,497 | No violation |
| `ledger/run` | `--failing-puts`: 181 PUTs got `NoSuchKey` | 18 | 41,481 | No violation |
| `record/run` | `fast` | 20 | 82,665 | No violation |
| `record/run` | `aged` | 26 | 93,194 | No violation |
| `trace/extended-run` | `aged --wrong-clocks`, reservations not enforced | 48 | 136,398 | No violation |
| `record/run` | `--lasting` | 4 | 95,204 | ledger-5 |
| `audit/run` | Extents of 8 KiB | 14 | 169,050 | No violation |
| `audit/run --groups` | Two runs | 44 | 174,540 OffsetFetch | No violation |

Two further runs of `audit/run` used one directory by mistake, and have no result. `--groups` needs `--set group.min.session.timeout.ms=500`; its first run
lacked that, so every classic join was refused. In the extended run, 151 listings of groups or transactions failed with `NOT_COORDINATOR`, and 114 succeeded.

| Promises | Coverage |
|---|---|
| B1 to B4, W1 to W4, W6 to W10, M15 (four kinds of cut), P1, P4, P5, P9 to P12, G1 to G3, H3, H4, H6, H8, H11 to H13 | Checked. Expiry only for not being early, and H4 only for content |
| B5, B11, W11, M1, M3 to M6, M8, M10, M19, P2, P3, H20, H23, C1, C3 | Exercised, without their time limits: the load was mostly above 2 per core |
| All others | Not checked. They need scale, full budgets, restores, security, operator commands or other back ends |

## Leads of the earlier reports

`audit.md` lists which leads of core, storage, history, coordinators, record, trace and owners it had tried.

| Report | Tried | Only read | Not tried |
|---|---|---|---|
| core | Cold reads of large batches (held) | A batch that was validated for a larger WAL | Console previews, the thread balancer |
| storage | `NoSuchKey` on random PUTs (held) | A resumed producer's late retry | Versioned buckets, H18 |
| history | Empty cold reads beside compaction (held) | Erasure's shortcut | `history repair`, several endpoints |
| coordinators | Moves of coordinators under random group requests (held) | Timers after a load | Streams tasks after a rollback, the WAL's reserve |
| record | Five controllers, reservations not enforced (held) | Late commands of a fenced broker | Restores, added delay |
| trace | Lookups and mixed groups under faults (no stall) | A former coordinator's heartbeats | Markers for 60,000 partitions |
| owners | Epoch 0 after an upgrade (ledger-3), an offset without a topic id (ledger-6) | | `HandoffBatches` beside a full state ring |
| audit | 79 exhaustions of an epoch, Java consumers that pause and seek (held). audit-5 at `pause()`, `seek()` and a new subscription (held; `prefetched_marker_skips_records.py`) | | librdkafka 2.0.2 |
| bucket | | A restore's check of its storage | Go clients at a lost range, a copy of two controllers |
| capacity | | `RecoveredWal.handleFailure`, Metadata from two views | Those that affect only availability |
| replay, fleet | | `JobPlanner.limitResultSize`, a retired WAL that its writer cannot read | The others, which affect availability or need other back ends |

## Untried leads

- ledger-2 with Sarama, kafka-go and franz-go themselves, and ledger-1 with a library that shares connections.
- By reading, KafkaJS's filter may also take a record whose key is four zero bytes for an abort marker.
- ledger-5 for a librdkafka consumer's group coordinator.
- Random group requests while the WAL's reserve is full.
