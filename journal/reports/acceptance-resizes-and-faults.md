# Recorded clients under resizes and faults (commit 62b126cb)

Scripts are in `findings/acceptance`. Call each as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
No run lost an acknowledged record or a committed offset from the cluster. The worst find comes first, and the known issues name none of them.

## acceptance-1: a librdkafka consumer ignores its committed offset, and skips or repeats records

- **Promises:** W7, G1, G2, and P9 for exactly-once pipelines.
- **Trigger:** default settings, no fault. A partition's OffsetFetch result is `UNSTABLE_OFFSET_COMMIT`, and the consumer's assignment changes before the client handles it.
  Tidelog sends that error after a plain coordinator move, without any transaction. An open transaction with offsets has the same effect, also on Apache Kafka 4.4.
- **Effect:** librdkafka 2.14.1 applies `auto.offset.reset`. With committed offset 10 it started at 100, the end. After a move it reports only a non-fatal `NOT_COORDINATOR`.
  With `earliest`, the exactly-once pipeline of two recorded runs copied 4 and 7 partitions again from offset 0. Those runs had no debug log, so their cause is inferred.
- **Cause:** by its debug log, the client returns the partition to its pending list with the response's offset -1, and starts it at `INVALID`.
  `OffsetFetchHandler.markPartitionsForRetry` adds this error to every retriable group error, which exposes consumers that use no transactions.
- **Suggested fix:** give librdkafka the offset -1000, its `OFFSET_STORED`, with each `UNSTABLE_OFFSET_COMMIT`. With a proxy that did so for an open transaction,
  2 of 2 consumers started at the committed offset, and 0 of 2 without it. That is untested for moves and for other librdkafka versions.
- **Script:** `moved_coordinator_resets_position.py`. The controls of the first and last case passed; the second case has the first one's control.

| `CASE` | Trigger | Result |
|---|---|---|
| `assign`, the default | A move, then two calls of `incremental_assign()` | 8 of 8 consumers skipped 90 records, in 2 of 2 runs |
| `transaction` | An open transaction instead of the move | The same, in 2 of 2 runs. On Kafka, 3 of 3 consumers skipped |
| `subscribe` | An open transaction and rebalances, eager or cooperative | 310 resets in about 620 assignments, in 2 of 2 runs |

One run with rebalances and moves, but no transaction, had no reset in 7,060 assignments.

## acceptance-2: `history verify` reports intact objects as damaged

- **Promises:** H20, H23.
- **Trigger:** erasure has rewritten 40 objects, and 3% of the object store's responses are damaged in transit. The script shortens the history intervals.
- **Effect:** the command exits with 1 and names intact objects: `Checksum mismatch in the object's header`, and a wrong size. With 3% of 503 responses (`FAULT=unavailable`),
  it ends at the first one. A recorded run ended likewise after one closed connection. Consumers receive every record.
- **Cause:** `BucketVerifier.restoreOriginalSizes` calls `BlockReader.readLayout`, which makes one attempt, whereas blocks get four. By reading, `readFooter`,
  `history repair` and the erasure job share that read. `bucket.md` notes the same for a listing.
- **Runs:** 11 of 12 verifications in 2 runs, and 6 of 6 with 503. In the control, which erases nothing, 6 of 6 passed.
- **Script:** `verify_reports_intact_objects.py`.

## acceptance-3: librdkafka's `close()` never returns after an outage

- **Promises:** W10, K5. It is a client defect, and was not run on Kafka.
- **Trigger:** a group member does not poll during an outage that exceeds its session timeout. Its topic gets more partitions, and it closes while its coordinator is not connected.
- **Effect:** `close()` of confluent-kafka-python 2.14 blocks, and holds the GIL, so every client of that process stops. It stalled two recorded runs.
- **Cause,** by a stack and the debug log: the metadata change resets the join state while a revocation is queued. The group then terminates without waiting for it,
  and the callback's `rd_kafka_assign` gets no reply.
- **Runs:** 3 and 4 of 6 processes, with 20 consumers each. The control, which adds no partitions, passed.
- **Script:** `close_hangs_after_outage.py`.

## acceptance-4: a KIP-848 consumer fails permanently if it joins during a classic group's first rebalance

- **Promise:** G2. Apache Kafka 4.4 does the same. `audit.md` mentions the exception, and `record/check_record.py` counts it only as a note.
- **Trigger:** no fault. Members of both protocols start together, within `group.initial.rebalance.delay.ms` (500 ms).
- **Effect:** Java's `poll()` throws `UnknownServerException`, and the consumer gets no partition in the next 30 s.
- **Cause:** Kafka's `ConsumerGroup.fromClassicGroup` throws `NoSuchElementException`, probably because the group has no protocol yet.
  `CorrectedShard.consumerGroupHeartbeat` could answer `COORDINATOR_LOAD_IN_PROGRESS` until then.
- **Runs:** 3 of 3 groups in 2 runs, and 2 of 2 on Kafka. The control, which joins after the rebalance, passed.
- **Script:** `join_during_first_rebalance.py`.

## What held

`acceptance/run` records Java and librdkafka producers, transactions, exactly-once pipelines, scans, lookups and admin changes. It adds partitions, resizes the fleet,
and adds chains of kills, and pauses and SIGTERM of all nodes, to the faults of `record/run`. `check_trace.py` detected 8 of 8 alterations of a trace (`--mutations`).
The load was mostly 2 to 3 per core. The slowest checked send during a resize took 3.7 s.

| Run | Options | Faults | Resizes | Sends | Result |
|---|---|---|---|---|---|
| `acceptance/run` | | 9 | 2 | 105,857 | No violation |
| `acceptance/run` | 600 partitions | 26 | 5 | 190,449 | acceptance-2, and a stall like acceptance-3 |
| `acceptance/run` | Default profile, one controller | 30 | 3 | 143,043 | No violation |
| `acceptance/run` | Reservations not enforced; two runs | 42 | 7 | 223,579 | acceptance-3 in the first. The recorder now avoids `close()` |
| `acceptance/run --control` | Default profile, 2,000 partitions, 1 to 5 brokers | 0 | 12 | 144,293 | acceptance-1, acceptance-4 |
| `acceptance/run` | Storage and network faults, a cleaner map of 1 KiB, an erase deadline of 20 s | 32 | 6 | 182,437 | acceptance-1 |
| `record/run` | `fast`; `--lasting` | 33 | | 218,755 | acceptance-4 as a note |
| `trace/extended-run` | `aged --wrong-clocks` | 32 | | 91,913 | acceptance-4 as a note |
| `ledger/run`, `audit/run` | | 39 | | 237,655 | No violation |

Once, DescribeConfigs returned the previous value 0.4 s after a change, while one broker was cut off from a controller. No promise excludes that, so the checker now accepts it.

| Promises | Coverage |
|---|---|
| B1 to B5, W1 to W10, M1, M15, P1, P4, P5, P9 to P12, G1 to G3, H3, H4, H6 to H8, H11 to H13 | Checked. Expiry and retention only for not being early; H4 only for content; M1 for sends; G2 without streams groups |
| H20, H23, K5 | Checked only for `history verify`, and for Java 4.4 and librdkafka 2.14 |
| B8, B9, B11, W11, M2 to M8, M10, M11, M18 to M21, M23, M26, P2, P3, H1, H2, H9, H10, H14, C1, K1, K13, O10, V1 | Exercised, and checked only through their effect on clients, without their limits |
| All others | Not checked. They need scale, full budgets, lost volumes, restores, upgrades, security, operator commands, other clients or other back ends |

## Untried leads

- acceptance-1 with librdkafka 2.0.2, with KIP-848 members, and with other libraries that receive `UNSTABLE_OFFSET_COMMIT`.
- acceptance-2 in `history inspect`, `history repair` and `quorum restore`.
- After an abort that purged a batch, librdkafka's next transaction often failed with an abortable `OUT_OF_ORDER_SEQUENCE_NUMBER` (P4). Not compared with Kafka.
- A Java pipeline member made no progress for 29 s after a resize without faults. Its deliberate pauses and restarts may explain that.
- Added network delay, because the kernel had no `netem`; `NoSuchKey` on PUTs; more than about 10 MB/s.
