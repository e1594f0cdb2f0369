# Findings of `core` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## core-4: recompressed batches are not charged to any budget, so waiting producers end the broker

| | |
|---|---|
| Kind | Crash |
| Promises | L5, L6, W10, W11 (producers wait when the WAL is full), L2 |
| Trigger | Default broker settings, and a topic with `compression.type=uncompressed`. An object store outage fills the WAL. 100 connections each send one valid request of 986 KB, with zstd batches of JSON (ratio 37) |
| Expected | The requests wait, and get `REQUEST_TIMED_OUT` |
| Got | The broker exits with `OutOfMemoryError: Java heap space` before it has answered one |
| Repeated | 2 of 2. The script uses raw connections. Two other runs held: one without the outage, and one with stock producers that started too slowly to wait at the same time |
| Control | The same with `compression.type=producer`: 100 responses, no crash |
| Cause | `broker/.../produce/RequestValidator.java:113` keeps each recompressed copy on the heap until its append, but `ProduceOperation.java:169` charges only the bytes received. One request may hold 256 MiB. The heap is 16 times the request memory, so any ratio above 16 can fill it |
| Fix | Reserve the copies' size in the request memory before recompressing, and count it in `LargeAppendWindow` |
| Script | `core/recompression-heap` |

## core-6: one consumer of large batches ends the brokers that hold their WAL

| | |
|---|---|
| Kind | Crash |
| Promises | K12 (a batch of up to 64 MiB works), L5, W10, H20 |
| Trigger | `memory.bytes=1536MiB`, the documented minimum. During an object store outage a stock producer writes 16 records of 60 MiB, and one stock consumer reads them |
| Expected | No crash |
| Got | The owner exits with `OutOfMemoryError: Java heap space`, and then a second broker does. No record is lost |
| Repeated | 3 of 3. A broker kill instead of the outage held (1 run). With the default 6 GiB, two similar runs held |
| Control | The same 960 MiB in records of 1 MiB: no crash |
| Cause | `log/.../SegmentLoader.java:126` limits its heap cache by a count of segments that assumes 8 MiB each (`LogContext.java:90`), but an entry for a spanning frame has up to 64 MiB. That allows 8 x 64 MiB in a heap of 512 MiB, and 16 x 64 MiB in the 1 GiB heap of a 3 GiB broker. `TailReader.java:130-140` makes two further copies for each read, which no budget covers |
| Fix | Limit that cache and the reads in progress by bytes |
| Script | `core/large-batch-heap` |

## core-7: partitions that are moving when the controllers lose their leader stay unavailable for the whole outage

| | |
|---|---|
| Kind | Hang |
| Promises | C1 and W11 (Produce and Fetch continue without a leader), B5. X36 excludes moves during an outage, but does not say that partitions stop |
| Trigger | Default settings. Two of three controllers are killed during a reassignment of 3,000 partitions. All brokers stay healthy |
| Expected | Every partition is served by its source or its target |
| Got | 256 partitions (`balancer.moves.per.broker`) acknowledge nothing for the 60 s that the script waits |
| Repeated | 2 of 2 |
| Control | The same kill after the moves: 0 of 3,000 |
| Cause | After `log/.../HandoffSender.java:173` a tail stays frozen until a view shows the outcome, and `HandoffCommitter.java:47` retries without a limit. `HandoffSender.java:96` also freezes further tails without knowing whether a leader exists |
| Fix | A commit that may have reached the controllers cannot be undone locally, so that case needs a documented exclusion. For the rest: freeze no tail while the session has no leader, and resume a tail whose commit no leader has received |
| Script | `core/move-without-controllers` |

## core-8: in an object store outage, other clients' replays stop a tail consumer after a move

| | |
|---|---|
| Kind | Hang |
| Promises | H20 (tail consumers and moves continue in an outage), L8 (lagging consumers do not delay tail consumers), H17 |
| Trigger | Default broker settings. Object requests time out. Four consumers wait for one 1 KB record of a topic with `max.message.bytes=100 MiB`. The partitions of another topic, which a stock consumer follows, then move to that broker |
| Expected | The tail consumer continues |
| Got | 5 of its 8 partitions deliver nothing until the outage ends, 60 s later |
| Repeated | 2 of 2 (5 and 8 partitions). With the fault `unavailable`, whose reads fail quickly, it held (1 run) |
| Control | Without the replays, or with the default `max.message.bytes`: 0 of 8 |
| Cause | After a move, a consumer that is one batch behind needs a read of the sealed tail, which shares the limits of object reads. `broker/.../fetch/FetchEvaluator.java:154` reserves the topic's `max.message.bytes` for each waiting read, and `:141` then admits no other read on the broker. A session's own limit (`:136`) has the same effect with default topics: a consumer of which 16 partitions wait for objects got nothing from 8 of 8 moved partitions (2 of 2, control 0 of 8; that variant is history-9) |
| Fix | Give reads of tails their own budget, and reserve an object read's memory from its extent's size |
| Scripts | `core/tail-behind-other-replay`, `core/tail-behind-own-replay` |

## core-9: producers that wait for a full WAL block offset commits above 16 KiB

| | |
|---|---|
| Kind | Other broken promise |
| Promises | G4 (commits and joins continue while producers wait for a full WAL) |
| Trigger | Default settings and stock clients. An object store outage fills the WAL, and 200 producers wait with requests of 900 KB. A consumer commits 1,500 partitions |
| Expected | Commits continue in the WAL's reserve |
| Got | Commits take up to 23 s (also 12, 15 and 17 s), while commits of 10 partitions take under 1 s. By the code, the same applies to JoinGroup, SyncGroup, Metadata and Fetch requests above 16 KiB |
| Repeated | 3 of 3 (one of them with 100 producers) |
| Control | The same full WAL with 5 waiting producers: at most 91 ms |
| Cause | Waiting Produce requests hold all of `kafka.request.memory.bytes` and its overcommit slot until they time out, and `broker/.../network/RequestInput.java:108` then lets no buffer of any API exceed 16 KiB |
| Fix | Reserve part of the request memory for APIs other than Produce. The API key is known after 6 bytes |
| Script | `core/commit-behind-full-wal` |

## core-10: each WAL that is replaced during an object store outage keeps a quarter of the hot cache, until the broker halts

| | |
|---|---|
| Kind | Crash |
| Promises | L5 (within `memory.bytes`, also in a long outage), W10 |
| Trigger | `memory.bytes=1536MiB`. During an object store outage, a volume write fails 7 times, with 250 MiB of records between the failures. By the code, a broker of 6 GiB needs about 10 replacements, and fewer with a full cold cache |
| Expected | Direct memory stays bounded |
| Got | It grows by 64 MiB with each WAL (279, 408, 472, 536, 600, 664, 728 MiB), and the log thread then halts with `OutOfMemoryError: Cannot reserve 8392704 bytes of direct buffer memory` |
| Repeated | 2 of 2 |
| Control | The same records without write failures: 280 MiB, no crash |
| Cause | A retired WAL frees only uploaded segments (`log/.../WalAppender.java:167`), and `HotCache.java:138` grants each new WAL a quarter of the budget whatever the earlier ones hold |
| Fix | Evict the segments of retired WALs first. They can be read from their volumes again |
| Script | `core/retired-wal-memory` |

## core-11: a request behind a waiting Fetch is not answered while its connection is due to change threads

| | |
|---|---|
| Kind | Other broken promise |
| Promises | K3 (a waiting Fetch is answered at once when another request arrives behind it) |
| Trigger | Default broker settings, no fault. A connection sends one Produce request of 3 MiB, then a Fetch with `max.wait.ms=30000`, and 8 s later Metadata. By the code, any move by the thread balancer has the same effect |
| Expected | Both responses at once |
| Got | Both after 22 s, at the end of the Fetch's wait |
| Repeated | 2 of 2 |
| Control | After a Produce request of 1 MiB: 15 and 79 ms |
| Cause | `broker/.../network/Connection.java:328` sets `targetLoop` without `endWait`, and `:423` then skips the loop that would call it |
| Fix | Call `endWait` in `moveToLoop`, as `enterIsolation` does |
| Script | `core/request-behind-moving-fetch` |
