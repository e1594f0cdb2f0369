# The Fetch for kafka-go and the migration guide at f28b9428

This check covers `f0724b7a`, `2faf3d76` and `31280899`. It ended at the first loss that a fix caused, so the guide was only read.
Call the scripts in `markers/` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.

The client of both finds is brod 4.7.2, the Erlang client, with kafka_protocol 4.3.10 and default settings. The client table does not list it.
`build-brod.sh` compiles both unchanged, with a CRC-32C in Erlang instead of their native dependency.

## markers-1: after one aborted transaction, brod drops that producer's committed records

- **Promises:** W7, B6. **Introduced by `2faf3d76`.**
- **Trigger:** a producer aborts one transaction and commits the next 20. A consumer then reads the partition. No fault is needed.
- **Effect:** brod received 6 of 106 committed records and no error, in both runs. It received all at `f0724b7a`, and all without the abort.
- **Cause:** brod also sends ApiVersions 0 and Fetch 10 without a session or leader epoch, so `FetchRequest.isFromKafkaGo` matches it.
  Its default is `read_committed`. `CommittedBatchFilter` omits the abort marker, but `FetchResponseWriter` still lists the aborted transaction.
  brod drops the producer's batches up to a marker, and so to the end of the response.
- **Suggested fix:** send an empty list of aborted transactions with every filtered response, hot or cold.
  The match can also be narrower: kafka-go sends a `log_start_offset` of 0, and brod sends -1.
- **Script:** `brod-drops-committed-transactions.py`.

## markers-2: brod skips records that need a cold read

- **Promises:** W7, B6. Not introduced by these fixes: `f0724b7a` has it too.
- **Trigger:** a partition with 2,000 records and no transactions moves once. A consumer then reads it from the start.
- **Effect:** brod received 1 of 2,001 records, the one that was written after the move. It received all without the move, and all with `min_bytes` of 1.
- **Cause:** by reading, brod's default `min_bytes` is 0, for which `FetchProcessor.startRequest` does not wait. The response is empty while the cold read runs.
  brod takes an empty response below the last stable offset for a compacted offset, and adds 1 to its position. `FetchEntry.setFetchOffset` then discards the read.
  The empty cold Fetch is a documented difference (X50), but this loss is not.
- **Kafka:** delivers all 2,001 after a reassignment (`--kafka`).
- **Suggested fix:** for such a client, never answer without records and without an error while records exist at the fetch offset. Wait for the read, or send a retriable error.
  By reading, a wait for `min_bytes` of 0 is not enough: brod also skips an offset at each `max_wait_time` of an object store outage, when it is throttled, and after an eviction in `writeHotRecords`.
- **Script:** `brod-skips-cold-records.py`.

## What held

`kafka-go-after-retention.py`, in one run: a Reader that idles before an omitted marker gets `OFFSET_OUT_OF_RANGE` when retention deletes the marker.
It reconnects and receives the next records.

## Changes to existing tests, by reading

| Change | As strict as before |
|---|---|
| `MigrationGuideTest` in `31280899` | **No.** The merged case lacks the assertion that `check-copy` exits with 1 for one uncopied record behind a tombstone. The former `awk` program still fails the remaining assertion |
| `MigrationGuideTest` in `f0724b7a`, `EmptyBatchSkipperTest` | Yes |
| `switch_support.py`, `migration_support.py`, `mirror-reverts-*.py`, `migration-delivers-markers.py` | Yes. They add the guide's step 5, restart MirrorMaker and keep their verdicts |
| `migration-restamps-records.py` | Yes. It repeats the guide's commands after the default, and the former commands did not reset that default |

`reader-sweep.py` runs kafka-go with `read_uncommitted`, so it does not reach the filter.

## Untried leads

- The corrected guide on a running system, and `read_committed` kafka-go under moves and kills.
- `ColdReadScheduler.startFirstRead` starts at `fetchOffset`, not at `getReadOffset()`. Each further aborted transaction may make an idle Reader read the whole withheld range again.
- `withheldEndOffset` outlives a change of the isolation level on one connection, so a `read_uncommitted` Fetch at the same offset may omit aborted records.
- kafka-go with a `MaxWait` of a few milliseconds, where the margin of 2 ms reaches its socket deadline.
- markers-1 in cold reads, and in other clients that send ApiVersions 0 and Fetch 10. By reading, kafka_protocol 4.4 sends ApiVersions 3, which avoids markers-1 but not markers-2.
