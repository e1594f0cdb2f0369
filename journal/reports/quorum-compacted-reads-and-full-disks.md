# Compacted reads, full controller disks, and commits after a loss

Tested at `c4d6eb1e`, with `8f42828f` as the previous release (`OLD_LAUNCHER`). None of the six changes caused a new bug. Both finds are gaps in the check
that refuses a commit after `abandon-wal`. The scripts are in `findings/quorum`. The suggested fix is untested.

## quorum-1: a transaction commits after `abandon-wal` once the log start has passed the lost range

- **Promise.** P9, W15.
- **Trigger.** Every node has the new release, and one WAL is abandoned during a transaction. A `read_committed` consumer then reads a later record and calls
  DeleteRecords at its position, as Kafka Streams does for repartition topics. Retention has the same effect, in a transaction that outlasts `retention.ms`.
- **Effect.** The commit succeeds. Consumers receive the transaction's record on the other partition, and never the lost one.
- **Cause,** by reading. `PartitionTable.replaceOffsets` drops lost ranges below the log start, so the coordinator's count returns to its earlier value.
  `85491c18` did not cause it. `journal/bugs/witness-1-transaction-committed-after-loss-some-records.md` names only the removal of an earlier range.
- **Runs** of `commit_after_purged_loss.py`. 2 of 2 with DeleteRecords, and 2 of 2 with `CASE=retention`. With `--no-purge`, the commit is refused.
  With `--control`, which keeps the volume, the consumer waits for the commit and receives both records.

## quorum-2: under a controller of the previous release, an earlier lost range cancels the count of a new loss

- **Promise.** P9, W15.
- **Trigger.** The brokers are upgraded and the controller is not. The transaction's partitions have an earlier lost range, and move away from its coordinator's
  broker while it is open. A second WAL is then abandoned.
- **Effect.** 4 of 4 commits succeed, each with both records of one partition and neither of the other.
- **Cause,** by reading. A coordinator without a role in a partition stops counting its ranges, which cancels the increment of `UnpublishedLosses`.
  `85491c18` misses this case and did not cause it. Its journal entry predicts it, and the README's known issues omit it.
- **Runs** of `commit_after_second_loss.py`. 2 of 2. With `--control`, which omits the earlier loss, all 4 commits are refused.

**Fix for both.** Compare only a value that never decreases, such as a count of abandoned WALs. A sum that includes `lostRanges().size()` can decrease.

## What held

No script in this table ran with `--control`.

| Change | Script | Result |
|---|---|---|
| `e3a52864` | `readers_in_compacted_batches.py`, 2 seeds | 60 readers of kafka-go 0.4.51, KafkaJS, @platformatic/kafka, kafka-python and librdkafka skipped and repeated nothing, and none stalled. They read plain, idempotent and transactional batches, from offset 0 and from a removed offset |
| `e3a52864` | `atomicity/kafka_go_stalls_at_compacted_batch.py` | 7,602 of 7,602 records |
| `54628caf`, `a825c8e0` | `snapshots_on_full_disks.py` | 7 of 7 rounds recovered, each with one transfer directory. With the other two disks emptied, the last follower restored all 191 new topics and the last config |
| `a825c8e0` | `diskfull/election_on_full_disks.py`; `diskfull/full_disk_rounds.py` with seed 41 and a snapshot every 64 entries | A leader served 3 s after the disks had space. 15 of 15 rounds recovered, without a missing topic and with all 10,050 records |
| `85491c18` | `atomicity/commit_after_loss.py --fast-maintenance` with `OLD_LAUNCHER` | 5 of 5 commits were refused and could be aborted |
| `8c2ece60` | `atomicity/check_coordinators.py` | 1,342 transactions near their timeout were atomic. 259 late commits were fenced, and no transaction that required an abort was visible |
| `aea0e00f` | `diskfull/upgrade_refuses_minutes.py`, and six keys on both releases | The upgrade passes. Both releases accept `m` for the same five keys. Only the previous one accepts `M`, as the changelog says |

## Untried leads

- Java, Sarama and franz-go inside compacted batches, and codecs other than gzip. No reader met a last batch whose last record was removed, because compaction keeps that record.
- A librdkafka commit whose response is lost, and whose coordinator's WAL is then abandoned. Its retry may get `INVALID_PRODUCER_ID_MAPPING`, which requires an abort.
- A delayed first chunk of a snapshot deletes the files of a running transfer. By reading, that only repeats the transfer.
- Five controllers with full disks.
