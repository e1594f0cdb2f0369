# Findings of `guards` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## guards-4: recompression exhausts the heap

- **Kind:** crash. **Promises:** L2, L5.
- **Trigger:** a topic has `compression.type=uncompressed`. 32 connections from two addresses each send one valid gzip request of
  290 KB that decompresses to just under 256 MiB. Default broker settings. With 16 connections from one address, the broker survived,
  and 45% of the batches timed out.
- **Expected:** backpressure. **Got:** the broker exits with `OutOfMemoryError`.
- **Repeats:** 2 of 2. **Control** (default `compression.type`): all 8,224 batches acknowledged.
- **Cause:** `RequestValidator.java:113` keeps each recompressed batch on the heap (`BatchValidator.java:105`), but
  `ProduceOperation.java:168` charges only the compressed size. Eight workers validate at once.
- **Fix:** reserve memory for the output before recompressing, and keep it off the heap.
- **Script:** `recompression-exhausts-heap.py`.

## guards-5: a carriage return in a user's name breaks `status` and the console

- **Kind:** other broken promise. **Promises:** O8, O12.
- **Trigger:** a SASL user `gateway\r`, as read from a file with CRLF line endings, sends one Produce request. It needs no ACL.
- **Expected:** the name stays text. **Got:** `status` exits with a `StringIndexOutOfBoundsException`, and `/api/overview` and
  `/metrics/problems` answer 500. The broker keeps the series until it restarts.
- **Repeats:** 2 of 2. **Control** (`gateway`): passes.
- **Cause:** Prometheus's format does not escape `\r` in a label, and `MetricSamples.java:19` splits with `String.lines()`.
- **Fix:** split only at `\n`, and skip lines that cannot be parsed.
- **Script:** `user-name-breaks-status.py`.

## guards-7: many small groups fill the heap below the offsets limit

- **Kind:** crash. **Promises:** G5, G6, M17, L5.
- **Trigger:** two brokers with the smallest memory. About 500,000 groups commit one offset each, and none is refused. `status --check`
  passes. One broker is killed.
- **Expected:** `INVALID_COMMIT_OFFSET_SIZE` in time, or a survivor that serves what fits. **Got:** the survivor exits with
  `OutOfMemoryError`. Without a kill, a single broker stalled from 300,000 groups, and made no progress at 412,000, without a refusal.
- **Repeats:** 2 of 2. **Control** (the same offsets in 540 groups): passes.
- **Cause:** `GroupStateLimit.java:50` and `PendingCommit.java:81` count stored bytes, about 100 for such a group. Kafka's
  coordinator uses about 1 KB of heap for it. The limit is 1/8 of the heap, so larger heaps should fail in proportion (not run).
- **Fix:** charge a heap estimate for each group, topic of a group and member, in the limit and in placement.
- **Script:** `many-groups-exhaust-heap.py`.

## guards-8: KIP-848 assignments fill the heap

- **Kind:** crash. **Promises:** L2, L5, G6.
- **Trigger:** one broker with 1,500 topics and 40,500 partitions. Groups with `group.protocol=consumer` each get one member that
  subscribes to all topics.
- **Expected:** `COORDINATOR_NOT_AVAILABLE` at a limit. **Got:** no refusal. With the smallest memory, the broker exits with
  `OutOfMemoryError` after 34 groups (2 of 2). With default settings and about 175 groups, it exited in one run; in the other it
  stalled until the run ended, and its watchdog reset all connections 17 times.
- **Control** (400 groups on one topic): passes.
- **Cause:** `GroupApis.java:106` charges the request's size, and later the stored records. Each group takes about 12 MB of heap.
- **Fix:** charge about 300 bytes for each partition of a group's subscribed topics.
- **Script:** `consumer-assignments-exhaust-heap.py`. It takes up to 4 minutes, or under one with `--min-memory`.

## guards-9: a streams topology exhausts the heap

- **Kind:** crash. **Promise:** L2.
- **Trigger:** two StreamsGroupHeartbeat requests of 143 KB, whose 8,000 subtopologies read one topic of 10,000 partitions.
  Default settings.
- **Expected:** a refusal. **Got:** the broker exits with `OutOfMemoryError`.
- **Repeats:** 2 of 2. **Control** (one subtopology): passes.
- **Cause:** `StreamsGroupApis.java:75` charges the request's size, and nothing bounds the task count, here 80 million.
- **Fix:** compute the task count from the view, and refuse it with `STREAMS_INVALID_TOPOLOGY` above a heap share.
- **Script:** `streams-topology-exhausts-heap.py`.

## guards-10: waiting Metadata responses exhaust the heap

- **Kind:** crash. **Promises:** L2, L9.
- **Trigger:** 40,500 partitions. 3,000 connections each send one Metadata request for all topics with
  `include_topic_authorized_operations=true`, and do not read at once. Default settings. 2,500 clients that read at once were all served.
- **Expected:** the tenant waits or is disconnected. **Got:** the broker exits with `OutOfMemoryError` within 25 s. With 2,500
  connections and three brokers, it was fenced.
- **Repeats:** 2 of 2. **Control** (flag false): the broker closes the slow readers and keeps running.
- **Cause:** `MetadataHandler.java:301` clones each topic's encoding before the response waits for memory, and
  `DispatchedRequest.java:182` queues it with a size of 0.
- **Fix:** set the operations in the encoder, or charge `unsharedBytes` to the queue.
- **Script:** `metadata-burst-exhausts-heap.py`.

## guards-13: one topic's `max.message.bytes` stops other replays

- **Kind:** other broken promise. **Promises:** L2, K12 ("Any `max.message.bytes` is accepted").
- **Trigger:** a stock consumer replays 300 records of 1 KB, in 300 partitions of a topic with `max.message.bytes=2147483647`.
  Another replays an equal topic with default settings.
- **Expected:** a few seconds each. **Got:** both took 42 s, and 37 s in the second run; the second ended only after the first.
- **Repeats:** 2 of 2. **Control** (default limit): 3.7 and 3.4 s.
- **Cause:** each cold read reserves the topic's `max.message.bytes` (`FetchEvaluator.java:154`) of the broker's 256 MiB, and no other
  read starts meanwhile (`FetchEvaluator.java:141`). The broker then runs one cold read at a time.
- **Fix:** reserve `maxBytes` and charge the excess when the extent's size is known, or at least cap the reservation at a share.
- **Script:** `large-message-limit-blocks-replays.py`.

## guards-16: lag scrapes block the console and `/metrics/problems`

- **Kind:** hang. **Promises:** O8, O12, O14.
- **Trigger:** 20,000 groups commit one offset each in a topic of 40,000 partitions. `/metrics/lag` is requested nine times, 5 s
  apart, which is more often than the supplied scrape file does. Default settings.
- **Expected:** answers. **Got:** every scrape exceeds 5 s, and then `/metrics/problems` and `/` exceed 10 s.
- **Repeats:** 2 of 2. **Control** (a topic of one partition): all answer 200.
- **Cause:** `OffsetSampler.java:194` builds a row for every partition of the topic for every group, twice in a scrape (lines 117 and 153),
  under one lock. All console paths share eight threads (`HttpEndpoint.java:53`).
- **Fix:** sum each topic once and subtract the committed partitions. Give `/metrics/problems` its own route.
- **Script:** `lag-scrapes-block-console.py`.
