# Findings of `history` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## history-7: merges keep a quiet partition's records beyond retention.ms

- **Kind:** other broken promise. **Promise:** H7, H9, K13.
- **Trigger:** plain use, no fault. A quiet partition gets small records continuously, on a broker whose merge output stays under 8 MiB and is merged again regularly; in the script a neighbor topic with a short retention causes that. The intervals are the defaults divided by 150, so `retention.ms=64000` corresponds to 160 minutes.
- **Expected:** offset 0 expires after 64 to 70 s. **Got:** after 200 s nothing has expired, and a consumer receives all 899 records. By reading, that lasts until the extent has 1 MiB, which takes weeks or months in a quiet topic. `segment.ms`, which bounds this in Kafka, has no effect.
- **Repeated:** 2 of 2. **Control** (no merges): offset 0 expires at 64 s.
- **Cause:** `maintenance/ObjectMergeJob.java:104-105` is meant to limit an extent's span to a sixteenth of the retention, but compares only `maxTimestamp`s. A merged extent has the newest one (`:148`), so the next merge sees a small span again and adds the newest records to it.
- **Suggested fix:** merge only extents whose `maxTimestamp / (retentionMs / 16)` is equal, which needs no format change.
- **Script:** `history/merge_extends_retention.py`.

## history-8: merges keep a quiet partition from key compaction, whatever max.compaction.lag.ms says

- **Kind:** other broken promise. **Promise:** H14, K13.
- **Trigger:** as for history-7, with a compacted topic that has `min.compaction.lag.ms=20000` and `max.compaction.lag.ms=30000`.
- **Expected:** a value that a tombstone supersedes is gone after about 30 s. **Got:** it is still served after 181 s, and no pass has run.
- **Repeated:** 2 of 2. **Control** (no merges): removed at 21 s.
- **Cause:** a compacted topic has no `retentionMs`, so `ObjectMergeJob.java:104-105` merges without a time limit, and each merge raises the first dirty extent's `maxTimestamp`. It stays within the minimum lag, which `KeyCompactionPlanner.java:80` (metadata) and `PartitionCleaner.java:74` check before the maximum lag.
- **Suggested fix:** apply the time buckets of history-7 to compacted topics too, with a fraction of `min.compaction.lag.ms` as their size.
- **Script:** `history/merge_postpones_compaction.py`.

## history-9: partitions that wait for an object block another partition of their Fetch

- **Kind:** crash or hang, for the length of an outage. **Promise:** H17 ("delays no other in its Fetch"), H20 (tail consumers and moves continue).
- **Trigger:** default settings, an object store outage. One consumer has 16 or more partitions on one broker that need objects. A further partition has just moved there, and its unread record is in the former owner's WAL.
- **Expected:** that record arrives, as it does for a consumer of only that partition. **Got:** nothing for 60 s; it arrives when the outage ends.
- **Repeated:** 2 of 2 with 60 partitions on two brokers. Three runs with 20 passed, probably because the balancer left fewer than 16 on that broker. **Control** (4 waiting partitions): it arrives.
- **Cause:** each running or failed read counts 1 MiB against the session's 16 MiB (broker `fetch/ColdRead.java:45`, `FetchEvaluator.java:136`). A failed read is discarded and restarted in one call (`FetchEvaluator.java:133-154`), so it never gives its share to a waiting entry. Reads of tails use the same budget. By reading, one missing object that 16 partitions share likewise stops that consumer's cold reads of intact partitions for good.
- **Suggested fix:** release a failed read's share during its retry delay, admit waiting entries first, and give reads of tails their own budget.
- **Script:** `history/waiting_partitions_block_others.py`.

## history-13: a prefetched timestamp lookup returns a record that was removed long before

- **Kind:** wrong answer, of little harm: a seek to the offset reaches the next remaining record. **Promise:** K1, H6 ("stay deleted").
- **Trigger:** default settings. A client looks up the same timestamp in partition 0 once a second. Key compaction then removes offsets 0 and 1 of partition 1, and about 45 s later a client looks up that timestamp there.
- **Expected:** (timestamp 3000, offset 2). **Got:** (1000, 0), after a consumer had already read only offset 2. The next lookup is right.
- **Repeated:** 2 of 2. **Control** (no earlier lookups): right.
- **Cause:** `read/SearchPrefetcher.java:64-77` renews the time to live of the whole sequence with each lookup, and checks only that the offset range is unchanged. All `MAX_TIMESTAMP` lookups share one sequence.
- **Suggested fix:** give each `Prefetch` its own start time, and ignore it after the index's time to live.
- **Script:** `history/stale_prefetched_lookup.py`.

## history-14: one waiting consumer of a topic with a large max.message.bytes blocks other consumers

- **Kind:** crash or hang, for the length of an outage. **Promise:** H20 (tail consumers and moves continue), L2, K12 (any `max.message.bytes` is accepted).
- **Trigger:** default cluster settings; the object service is paused. One consumer waits for one partition of a topic with `max.message.bytes=1000000000`. A partition of another topic moves to that broker, with an unread record in the former owner's WAL.
- **Expected:** a separate consumer receives that record. **Got:** nothing for 60 s; it arrives when the outage ends.
- **Repeated:** 2 of 2. **Control** (the default `max.message.bytes`): it arrives.
- **Cause:** each cold read reserves the topic's `max.message.bytes` (broker `fetch/FetchEvaluator.java:154`), although no batch exceeds 64 MiB. One such read exhausts the broker's 256 MiB, and `:141` then starts no other read of objects or tails. By reading, without an outage each such read stops all others for one object request, and four consumers of a topic with 64 MiB have the same effect.
- **Suggested fix:** reserve only the read's `maxBytes`, since the block cache already bounds the extents, and give reads of tails their own budget.
- **Script:** `history/large_limit_blocks_tail_reads.py`.

## history-16: an object without references stays longer than 2 minutes

- **Kind:** other broken promise, of little harm. **Promise:** H10.
- **Trigger:** plain use, default settings. A topic is deleted soon after retention has updated the shards.
- **Expected:** its object is deleted 1 to 2 minutes after `history verify` shows 0 extents. **Got:** it is still there after 160 s; by reading it stays up to 7 minutes.
- **Repeated:** 2 of 2. **Control** (no recent index update): deleted after 121 s.
- **Cause:** only the next index update of the object's own shard finds it dead (`maintenance/IndexUpdateJob.java:163-164`), and that waits for `history.index.interval.ms` (metadata `IndexJobPlanner.java:55`).
- **Suggested fix:** make that update due earlier while a shard has pending releases, or count the delay from the release.
- **Script:** `history/late_object_deletion.py`.

## history-17: a Fetch response has 7 MB of cold records

- **Kind:** other broken promise, of little harm. **Promise:** H17 ("at most 2 MiB of cold records"), which protects producers' latency.
- **Trigger:** default cluster settings, and a consumer with `max.partition.fetch.bytes` of 16 MiB.
- **Expected:** at most 2,097,152 bytes. **Got:** 7,001,092.
- **Repeated:** 3 of 3. **Control** (1 MiB): 1,000,156.
- **Cause:** broker `fetch/FetchPlan.java:134` applies the limit only from the second partition, and `FetchEvaluator.java:145` does not apply it to the read.
- **Suggested fix:** limit the read's `maxBytes` to `MAX_COLD_BYTES`.
- **Script:** `history/cold_response_exceeds_limit.py`.

## history-18: after many aborted transactions, a broker's merges keep failing

- **Kind:** other broken promise. **Promise:** H2; by reading also H9, because only a merge erases from a staged object.
- **Trigger:** 1,280 to 1,600 transactions over 1,000 partitions abort during an object store outage, so that one merge gets all of them. The settings are defaults, except for `object.service.latency.ms=5`.
- **Expected:** the staged objects are merged. **Got:** each of the 2 or 3 attempts that the script waits for is refused with "A FinishJob of sizeBytes=7737787 exceeds the limit of 4194304".
- **Repeated:** 3 of 6 runs, with small differences in the settings. In the other three a merge began during the upload of the backlog, or the run ended at its first successful merge, so the script can exit with 0 although the bug exists. **Control** (320 transactions): the merge succeeds.
- **Cause:** `JobPlanner.selectInputs` (metadata `history/state/JobPlanner.java:216-221`) bounds a merge by its partitions, but the result also lists each aborted transaction (`maintenance/ObjectMergeJob.java:149`). `FlushPlanner.java:83` does count them. A retry selects the same inputs and any newer ones.
- **Suggested fix:** bound the inputs by the encoded size of their extents.
- **Script:** `history/merge_result_too_large.py`.

## history-19: a Fetch of cold records returns before `min_bytes`

- **Kind:** other broken promise, minor. **Promise:** K1.
- **Trigger:** default settings. After a move, a partition has 1,200,000 unread bytes in objects. A Fetch has `min_bytes=800000` and `max_wait_ms=5000`.
- **Expected:** at least 800,000 bytes, as on Kafka 4.4. **Got:** 300,075 bytes after 167 ms. It has no script.
