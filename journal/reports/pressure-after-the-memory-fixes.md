# Independent test of the fixes to memory and lagging consumers

The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state.


## pressure-1: a share group's cold reads bypass their budget, and the broker halts

- **Promise.** L2, L5 and W11.
- **Trigger.** `memory.bytes=1536MiB`, and 40 partitions with one batch of 9 MB each (`max.message.bytes`). The object store is paused, so the backlog stays in the WAL. Ten share groups with one default Java `KafkaShareConsumer` each read it, at 500 ms per record.
- **Effect.** About 3 s after the first record: `Terminating due to java.lang.OutOfMemoryError: Java heap space`. The `cold_read` gauge was 383 and 416 MiB, against a budget of 36 MiB.
  Without any fault, one share consumer on 120 such partitions took `cold_read` to 551 and 559 MiB, and direct memory to 700 and 741 of 744 MiB. That broker survived. At the default 6 GiB, 20 groups took `cold_read` to 1,481 and 1,729 MiB of a 2 GiB heap, without a halt on these four cores.
- **Runs.** 3 of 4, the last on 3dab858a. The run without a halt shared four cores with three other clusters, and reached 225 MiB. Only the 5 s lifetime of a chunk times the read rate bounds the usage, so faster machines are worse.
- **Control.** Ten ordinary consumer groups: `cold_read` at most 43 MiB, no halt.
- **Cause.** `share/BatchSource.startColdRead` charges `maxBytes`, which falls to 256 KiB, and calls the `readCold` overload "without a memory budget". The result has at least one whole batch, and `Chunk` charges it unconditionally. So the budget admits about 140 reads at 1536 MiB, and about 600 at 6 GiB, whatever the size of their batches. Results from a WAL are a copy on the heap for each group (`TailReader`), and are charged to `coldReadMemory` rather than `tailReadMemory`. Fetch avoids this with `reservation::reserveBytes` and `computeMaxTailBytes`.
- **Script.** `share-replay-halts-broker.py`. Without the fault: `SATURATION_OUTAGE=0 SATURATION_GROUP_COUNT=1 SATURATION_PARTITION_COUNT=120`.

## pressure-2: a share consumer with a slow handler never receives a cold partition

- **Promise.** W7 (consumers receive every record). It is saturation-3 for share groups, which the fix in `FetchProcessor` does not cover.
- **Trigger.** Default settings, and no fault but a clean restart. One default Java `KafkaShareConsumer` takes 7 s for each poll, well within the lock of 30 s. Partition 0 gets 10 records a second. Partition 1 has 1,000 records of 100 bytes from before the restart.
- **Effect.** 0 of the 1,000 records in 8 polls and 55 s, beside 654 and 659 live ones, without an error. By reading, it lasts as long as the live traffic, or until retention deletes the records.
- **Runs.** 3 of 3, the last on 3dab858a for 34 s. **Control.** With 3 s for each poll, all 1,000 arrive in the second poll.
- **Cause.** `PendingFetch.pollPartitions` answers as soon as the hot partition has a record, while the cold read runs. `BatchSource.releaseChunks` drops the unused result after `CHUNK_LIFETIME_NS` (5 s), so every ShareFetch starts the same read again. The Java share consumer does not prefetch. `PendingFetch` needs the wait that `FetchProcessor.isComplete` has for slow clients.
- **Script.** `slow-share-consumer-starves-cold-partition.py`.

## pressure-3: slow consumers of large batches stop all fast replays (minor)

- **Promise.** L2 (no client can block a broker) and W7. It is a remainder of saturation-7, and ends with its trigger.
- **Trigger.** `memory.bytes=1536MiB`. 200 protocol-level consumers replay batches of 9 MB at 200 KB/s each, and ten others replay at full speed.
- **Effect.** The fast ones got 0 bytes in 25 s, without an error. Direct tail consumers and the producer were unaffected. With batches of 900 KB through a home, the fast ones got almost nothing for about 15 s, and then 97 MB by the end.
- **Runs.** 4 of 4: direct and homed, on both commits. With only 10 slow consumers, the fast ones got 216 MB. **Control.** With 200 fast consumers, the ten got all 360 MB.
- **Cause, by reading.** A batch that exceeds a sixteenth of the budget cannot use the reserve for fast clients, and a new connection has no measured speed. A few slow transfers hold the response memory and the exemption for 45 s each. Waiting connections poll without a queue, and their unsent results fill `coldReadMemory`.
- **Script.** `mixed-pressure.py`; `SATURATION_CLIENT_ID=homed` for a home.

## What held

| Check | Count |
|---|---|
| Slow and fast consumers of batches of 0.9, 9 and 60 MB, direct and homed, beside a producer (`mixed-pressure.py`). No halt, corrupt batch or gap. Afterwards, the memory gauges returned to 0 and new consumers received records | 10 runs with up to 600 slow consumers; one at 6 GiB |
| tunnels-2: a homed tail consumer beside 200 slow homed ones. It got nothing on fc7a3f3f, and kept up on 3dab858a, apart from stalls of up to about 3 s | 2 runs on 3dab858a |
| 8 connections that each pipeline 200 Fetch requests of 8 MiB and read nothing (`pipelined-fetches.py`): at most 39 MiB of responses | 1 run |
| saturation-3 with KafkaJS and `maxWaitTimeInMs: 100` (`short-wait-starves-cold-partition.py`): all cold records in the second response | 1 run |
| Positions of 12 groups across random deletions, re-creations and restorations of 12 topics with one name, with open transactions and one or more broker kills (`random-undelete-positions.py`) | 420 checks in 1 run. Two earlier runs failed through the script's use of `require_stable` |
| Random DeleteRecords calls, also of hidden records, with undos and purges on two brokers (`random-undelete-records.py`) | 40 full scans in 1 run |

## Untried leads

1. pressure-1 without an outage: direct memory reached 741 of 744 MiB, so a faster machine may halt. A takeover also makes share groups read a WAL.
2. Share groups' chunks fill `coldReadMemory`, which may block ordinary replays. At 6 GiB, 20 groups got only 12 records in 15 s, perhaps because their chunks expire before use.
3. A broker's kill or takeover while response memory is exhausted; the same loads with TLS or on readers. None of these ran.
4. `WalAppender.tryReserveMemory` was not shown to refuse an append, so the wake-up of such an append is untested.
5. saturation-3 with a short `max.wait.ms` while another replay evicts the cold cache.
6. `undelete` with shortened retention beside DeleteRecords, and with over 16 deletions, as one call on 30 brokers makes.
