# Findings of `storage` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## storage-3: under steady load, key compaction never reaches the partitions of the higher index shards

- **Kind:** broken promise; superseded records and the values of deleted keys stay, and the partitions grow without bound. **Promise:** H12, H14, K13 (`max.compaction.lag.ms` is listed as honored).
- **Trigger:** plain use, default cluster settings, no fault. A broker's partitions become due faster than it runs passes, which is one at a time and about two a second. The script writes one record a second to each of 110 partitions with `max.compaction.lag.ms=10000`. By calculation, default topic settings need about 600 busy compacted partitions on one broker, and fewer if they are large.
- **Expected:** each partition is compacted in turn, about every 55 s. **Got:** the partitions of shards 0 to 16 are compacted after every flush. The 48 partitions of shards 18 to 31 get none of 298 passes in 181 s.
- **Repeated:** 2 of 2. **Control** (the producer stops): all 110 are compacted after 84 s.
- **Cause:** `JobPlanner.findJob` (metadata `history/state/JobPlanner.java:102-106`) takes the first shard with a due partition, and only within it the oldest pass. `servedKeys` should give every job a turn, but history `maintenance/MaintenanceRunner.java:171` asks for the other slots' jobs directly after each start, finds none, and clears that list (`:119-120`, `:142`).
- **Suggested fix:** select the oldest pass over all of the broker's shards, or keep a slot's `servedKeys` until a query that includes this slot finds nothing.
- **Script:** `storage/key_compaction_starves_shards.py`.

## storage-5: slow consumers with a small `max.partition.fetch.bytes` end the broker

- **Kind:** crash. **Promise:** L2, L5, W10, B16.
- **Trigger:** plain use, no fault, the smallest `memory.bytes` and otherwise default settings. 64 librdkafka consumers with `max.partition.fetch.bytes=16384` replay 64 partitions from different offsets, and each polls every 6 s. The broker has just restarted, so its hot cache is still growing, beside a producer of 5 MB/s.
- **Expected:** cold reads wait for memory. **Got:** the broker ends within 30 s with `OutOfMemoryError: Cannot reserve 8392704 bytes of direct buffer memory`, while the metric of cold reads shows under 32 MiB. With a hot cache that was already full, it survived at 93% of its direct memory.
- **Repeated:** 2 of 2. **Control** (the default of 1 MiB): the broker keeps running.
- **Cause:** a cold result is a slice of its whole extent (history `read/BatchReader.java:90`), and retains that 1 MiB for up to 10 s, also after the cache has evicted it. Broker `fetch/ColdRead.java:50-51` charges only the slice's 16 KiB.
- **Suggested fix:** copy a result that is much smaller than its extent, or charge the retained buffers' capacity.
- **Script:** `storage/small_fetches_retain_extents.py`.

## storage-8: a consumer of many quiet partitions reads its backlog at 20 to 35 KB/s

- **Kind:** broken promise (a stall). It is lead 1 of core.md, and shares its line of code with history-9, but needs no fault. **Promise:** H17 ("a partition that waits for an object delays no other in its Fetch").
- **Trigger:** plain use; only `flush.interval.ms` is shortened. A consumer with the default `max.partition.fetch.bytes` reads 4 records of 100 bytes from each of 6,000 partitions, after their broker has restarted.
- **Expected:** seconds, for 2.4 MB in a few objects. **Got:** 130 s and 9,901 GET requests; the second run had 88% of the records after 60 s.
- **Repeated:** 2 of 2. **Control** (`max.partition.fetch.bytes=32768`): 9 s and 424 requests.
- **Cause:** each cold read counts the partition's limit of 1 MiB against the session's 16 MiB (broker `fetch/FetchEvaluator.java:136,145`, `ColdRead.java:45`). Only 16 extents of 170 bytes are thus read per round trip to the store, and few neighbors share a request.
- **Suggested fix:** charge a read by the extent sizes in the index, or divide the session's budget among the waiting partitions. Mind storage-5, which smaller reads make more likely.
- **Script:** `storage/slow_read_of_many_partitions.py`.
