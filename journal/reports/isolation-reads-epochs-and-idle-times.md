# Check of the fixes for read isolation, leader epochs and idle times

The tested commit is 885408ae, and the previous release is 8f42828f. The scripts are in `isolation/`. Each find showed in two of two runs, and its control passed once.

## isolation-1: KafkaJS delivers aborted records from a key of four zero bytes onwards

- **Promise:** P9.
- **Trigger:** an aborted transaction has a record with the 32-bit key 0.
- **Effect:** a default KafkaJS consumer received 10 of 10 aborted records.
- **Cause:** `filterAbortedMessages.js` takes any record with that key for an abort marker, without checking the control flag. This client defect is independent of the fix of frameworks-3. It was not run on Kafka.
- **Script:** `kafkajs_zero_key_ends_abort.py`.

## isolation-2: the upgrade rewinds a consumer that started at the end

- **Promise:** W7.
- **Trigger:** on the previous release, librdkafka starts at the end of a re-created topic during an open transaction. It receives no record before the upgrade.
- **Effect:** it received 51 records from offset 0, instead of only offset 50.
- **Cause:** its position has the epoch 0 of core-1, which since the fix of ledger-2 and ledger-3 ends at the log's start.
- **Script:** `upgrade_rewinds_latest_consumer.py`.

## What held

| Change | Run | Result |
|---|---|---|
| frameworks-3 | `check_mixed_transactions.py`, once with both releases and once with this one: 8 producers, 5 kills and about 5,500 committed records each | No committed record was missing. Aborted records reached only the KafkaJS readers that ran beside the previous release. KafkaJS readers repeated 6 to 68 records during kills |
| audit-4 | Its script, and kills of both releases in the mixed run | `lastTimestamp` changed by 4.5 s |
| audit-4 | `takeover_of_damaged_idle_wal.py`, once on each release | This release accepts writes before it finds the damage. They survive `abandon-wal` |
| ledger-1, ledger-3, operator-20, operator-23 | Their scripts, once each | Passed |
| ledger-2 | Its script, once | It still fails as its journal says: 100 records instead of 90 |

J52 and operator-6 were only read. Of replay-1, replay-2, membership-2, membership-3 and capacity-1 to capacity-5, only the journals were read.

## Untried leads

- First leader epochs are kept for 65,536 name hashes, so ledger-2 can also affect a topic that was never re-created.
- Units ignore letter case, so `log.retention.ms=6M` now means six minutes. It was refused before.
- An aborted transaction spans a damaged idle WAL and its successor, and `abandon-wal` follows.
