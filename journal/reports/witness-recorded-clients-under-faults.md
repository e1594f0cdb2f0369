# Recorded clients under faults, and the leads of three reports (commit bce3e774)

Scripts are in `witness/`. Call each as `PYTHON=.tools/python/bin/python SCRIPT LAUNCHER PORT DIRECTORY [--control]`.

## witness-1: a transaction commits successfully after `abandon-wal` has discarded or aborted part of it

- **Promises:** W15 ("affected transactions are aborted"), P9. J34 names only transactions that had committed before the loss.
- **Trigger:** default settings. A transaction is open while the volume of one of its partitions is lost and abandoned. Its coordinator is on
  another broker, and its timeout (300 s here) outlasts the outage. The producer sends again and commits.
- **Effect:** librdkafka's `commit_transaction()` succeeds. `read_committed` consumers get 3 of the 4 records, among them that partition's second
  record without its first. With `UPLOADED=1`, the WAL had no unuploaded record, so an abort would have cost nothing but a retry.
- **Cause:** `LostTails.createTail` ends the transaction only on that partition, and the coordinator never learns of it. Its state stays `ONGOING`, so
  `verifyPartitions` lets the same epoch open a new transaction there, and EndTxn commits.
- **Suggested fix:** abort each ongoing transaction that has a partition with a newer lost range, with a new epoch, before that partition reopens or
  before EndTxn is answered. By reading, the same applies to pending offsets in a lost partition of `__consumer_offsets`.
- **Runs:** 2 of 2, and 2 of 2 with `UPLOADED=1`. Both controls, which keep the volume, received all 4 records.
- **Script:** `commit_succeeds_after_abandon.py`.

## witness-4: a short scan gets a deleted key's value and no tombstone from an owner that has lost its controllers

- **Promises:** H13, H12. The fix of history-10 leaves this case.
- **Trigger:** two of three brokers lose only their controllers for 65 s and keep serving (M7), while the third compacts their partitions twice.
  `delete.retention.ms` is 20 s and `history.index.interval.ms` 2 s. By reading, the latter's default adds 300 s to each horizon, which outlasts such a cut.
- **Effect:** a scan of 9 s across the end of the cut receives offsets 0, 1 and 3, so the value without its tombstone at 2, in 3 or 4 of 12 partitions.
  The script sends single Fetch requests.
- **Cause:** `IndexCache.getIndex` serves an old index for as long as the controller does not answer. `KeyCompactionJob` subtracts only the outages
  that the worker itself has seen.
- **Runs:** 3 of 3, the first with a cut of 55 s and 10 s of retention. The control has no cut, and passed.
- **Script:** `cut_owner_hides_tombstone.py`.
- **With default history settings:** `restarted_worker_hides_tombstone.py` stops the controller for about 370 s just after a pass, and restarts the compacting
  broker meanwhile. With 60 s of retention, a scan of 46 s lacked the tombstone in 3 of 16 partitions, in 2 of 2 runs. The control, without the restart, passed.
  The journal of history-10 names this limit by reading. Two earlier runs were inconclusive, because the balancer had moved partitions to the killed broker.

## witness-2: `log.retention.ms=6M` deletes records after six minutes

- **Promise:** H6, if the operator means months. It is a lead of `isolation.md`.
- **Effect:** the cluster starts, and deletes a record that is ten minutes old. `8f42828f` refuses the setting.
- **Cause:** `Quantities.parseQuantity` ignores the unit's case, and `m` is an undocumented alias of `min`.
- **Runs:** 2 of 2. The control, with `180d`, passed.
- **Script:** `upper_case_unit_shortens_retention.py`.

## witness-3: deleting an unrelated topic rewinds a group

- **Promise:** W7. It is ledger-2 in a topic that was never re-created, which the known issues omit, and a lead of `isolation.md`.
- **Trigger:** an earlier deleted topic has a name with the same 16-bit hash, and the group's offset is committed with leader epoch 0.
- **Effect:** a default Java consumer starts at offset 0 instead of 10.
- **Cause:** `TopicTable.firstLeaderEpochsByNameHash` raises the first leader epoch, and `findEpochEnd` ends epoch 0 at the log's start.
- **Runs:** 2 of 2. The control, with another hash, passed.
- **Script:** `unrelated_deletion_rewinds_group.py`.

## What held

No recorded run had a violation. The load was 2 to 4 per core, so the time limits of moves were not enforced.

| Run | Options | Faults | Sends |
|---|---|---|---|
| `record/run` | `fast` | 27 | 92,780 |
| `record/run` | `default` | 30 | 84,426 |
| `record/run` | `fast`, an erase deadline of 20 s, reservations not enforced; kills, pauses and storage faults | 40 | 76,279 |
| `record/run` | `--lasting` | 3 | 47,642 |
| `trace/extended-run` | `aged --wrong-clocks`, five controllers | 23 | 110,842 |
| `audit/run` | | 20 | 171,472 |
| `ledger/run` | `--store-outages` | 24 | 51,714 |
| `ledger/run` | `--failing-puts`: 203 PUTs got `NoSuchKey` | 14 | 48,831 |
| `check_history_model.py` | Two runs, with erase deadlines of 60 s and 30 s | 34 | 84,548 |

`check_history_model.py` sends five codecs, empty keys, tombstones, unordered timestamps and transactions to eight kinds of topic. It compared 2,663 scans and
2,865 lookups with a model, and found no removed uncompressed value in the bucket after the deadline. It reported each of five alterations of a trace.
It does not compare headers. Three earlier versions that used librdkafka's admin calls crashed the Python process, and have no result.

| Lead | Run | Result |
|---|---|---|
| `deletion.md`: kills with a short erase deadline | The three runs above with such a deadline | No loss |
| `deletion.md`: compaction starves erasure | Read; the model runs had 12 partitions with a lag of 2 to 15 s | They use different job slots |
| `deletion.md`: `foldTimeMs` after an interval's end | Read | It is the plan's time |
| `ledger.md`: group requests while the WAL's reserve is full | `groups_with_full_wal.py`: 6 outages, 3 kills, 37,049 OffsetFetch | No violation |
| `isolation.md`: transactions across a damaged idle WAL | `transaction_spans_damaged_wal.py`: 12 transactions, also after key compaction | No aborted record was visible, and no other was missing |
| Maintenance of 60 MB batches with the least memory | `maintenance_of_large_batches.py`: 28 batches | No broker ended, and no job failed |

| Promises | Coverage |
|---|---|
| B1 to B4, W1 to W4, W6 to W10, W15, P1, P4, P5, P9 to P12, G1 to G3, H3, H4, H6, H8, H9, H11 to H13 | Checked. Expiry only for not being early, H4 only for content, and H9 without object versions |
| B5, B11, W11, W12, W16, M1, M3 to M8, M10, M15, M19, P2, P3, G4, H20, H23, C1 | Exercised, without their time limits |
| All others | Not checked. They need scale, full budgets, restores, security, other clients or other back ends |

## Untried leads

- witness-1 with a Java producer, with pending offsets, and with a transaction that spans a lost sealed tail.
- `BatchValidator` accepts a client's delete horizon flag, with which the first pass would remove a tombstone.
- With a very large `delete.retention.ms`, a horizon adds 9 bytes to each record. A batch of 4 million records would exceed `MAX_GROWTH_BYTES` in every pass.
- From `deletion.md`: the three leads of J29, a long backup interval, restores and mixed releases. From `ledger.md`: Go clients at epoch 0, and ledger-5 for consumers.
