# Changes to transactions, compaction and client workarounds

Tested at `192d99a8`, with `8f42828f` as the previous release. None of the nine changes caused a new bug. One find is older than they are, and two are gaps in their fixes.
The scripts are in `findings/atomicity`. `OLD_LAUNCHER` names the previous release, and `KAFKA_GO_READER` a build of `pipelines/kafka_go_reader.go` with kafka-go 0.4.51.

## atomicity-1: kafka-go stalls in a compacted topic with compression

- **Promise.** W7: consumers receive every record.
- **Trigger.** Key compaction removes the last record of a compressed batch, and that batch ends an extent. No fault is needed.
- **Effect.** A default `Reader` received 875 of 7,602 records. It then repeated its Fetch at about 25 MB/s without an error, until each run ended after 32 s.
- **Cause,** by reading. kafka-go jumps past a batch's last offset only if the batch is uncompressed, so it fetches at the removed offset. The cold read returns that batch alone,
  because the next extent does not fit whole. `EmptyBatchSkipper.hasRecords` accepts the result, although all of its records precede the fetch offset.
- **Runs** of `kafka_go_stalls_at_compacted_batch.py`. 2 of 2, and 1 of 1 on the previous release, so `c98bf354` did not cause it. The control, which removes each batch's first record, holds.
  On Apache Kafka, with the same batches in one segment, the reader received every record.

## atomicity-2: under a controller of the previous release, a transaction still commits after `abandon-wal`

- **Promise.** W15, P9.
- **Trigger.** The brokers are upgraded and the controller is not, which the upgrade permits. A WAL is abandoned during a transaction.
- **Effect.** The commit succeeds, and consumers receive only the transaction's records on other partitions. Its offsets are absent.
- **Cause,** by reading. That controller sends lost ranges only to brokers with a role in the partition, so other coordinators count none. `c61eed4a` did not cause it, and its journal entry omits this limit.
- **Runs** of `commit_after_loss.py --fast-maintenance` with `OLD_LAUNCHER`. 2 of 2. Earlier versions of the script showed it in 2 of 4, because they left the coordinators' roles to chance.
  It holds with a new controller, and an earlier version held with `--control`.

## atomicity-3: a send after the transaction's timeout still ends a librdkafka producer

- **Promise.** None of the list; Apache Kafka does the same. `docs/reference/compatibility.md` says that librdkafka can abort if it "continues or ends a transaction that has timed out".
- **Trigger.** The first request after the timeout is a Produce to a partition that had joined the transaction.
- **Effect.** The fatal error `_FENCED`. Nothing is lost.
- **Cause.** `370584a9` changes only the coordinator's answers, and the partition answers `INVALID_PRODUCER_EPOCH`. The journal names only TxnOffsetCommit as remaining.
- **Runs.** `send_after_timeout_is_fatal.py` 2 of 2, and 64 times in `check_coordinators.py` after the upgrade. The control, with a partition that had not joined, holds.

## What held

| Change | Script | Result |
|---|---|---|
| `486912ef`, `8eaec209`, `c98bf354` | `check_readers.py`, on new and on mixed brokers | KafkaJS, kafka-python and kafka-go missed and repeated none of 26,280 committed records, apart from compaction. The first two delivered none of 25,662 aborted ones, about half with a key of four zero bytes |
| `8eaec209`, `c98bf354` | `check_stored_empty_batches.py` | All three waited at the previous release's empty batch and empty marker, and received the next record once, through moves |
| `61d6f1ce` | `check_coordinators.py` | 1,263 of 1,263 retries after the upgrade had the first offset and time, through moves and a restart. All 1,291 in the mixed cluster had the first offset |
| `377947de` | `check_coordinators.py` | 40 re-created topics with an offset of the previous release: none inherited it, and no commit was stuck or lost |
| `370584a9` | `check_coordinators.py` | 1,206 transactions near their timeout were atomic, and none that required an abort was visible |
| `c61eed4a` | `commit_after_loss.py` | With all nodes upgraded, 25 of 25 commits were refused and could be aborted, up to 400 s after the loss, also with a lost compacted or offsets partition |
| `05dcba59` | `adapters/two-instances-share-an-epoch.py` | 1 run: only the second instance committed, and its record was stored |
| `50b8063d` | `adapters/kafka-go-lists-too-few-groups.py` | 1,688 of 1,961 listings succeeded, each with all 200 groups |

## Untried leads

- kafka-go skips one empty batch between records, but parses a second consecutive one as a record. An empty last batch followed by a lost range could give two.
- A transactional id to which the previous release gave producer id 0 can still share an epoch between two @platformatic/kafka instances. In one attempt, the first id was 100,000.
- The append time of a retry while the object store fails, and `TRANSACTION_ABORTABLE` in clients other than librdkafka.
