# Independent test of overload, one dimension at a time

The tester was a model, and the build was `97e0a498`. Its scripts are not in the project. No run found a lost, repeated or reordered record, or a wrong position.
Three loads exhausted a broker's memory, and after one of them the cluster did not recover.

Up to two clusters shared 6 cores of a virtual machine with their clients, so **rates and pauses are those of the machine.** Steal time was at most 27% of those cores in any 3 s,
and at most 14% in the runs that show overload-2 to -4. WALs had one replica. Brokers had `memory.bytes=1536MiB` unless a row says otherwise.

## overload-1: after many short-lived producers, all clients of a default quota share one quota

- **Promise.** S11 and L2. No page mentions this limit.
- **Trigger.** A default `client-id` quota of 1 MB/s, and ten librdkafka producers with distinct ids at 0.5 MB/s each. Default Java producers, whose ids are `producer-N`, each send one byte and close: 4,100 of them, or 16,400 at the default 6 GiB.
- **Effect.** The ten fall from 5.0 to 1.0 MB/s together, and were still there 60 s after the burst. By reading, that lasts until the sensors expire after an hour.
- **Runs.** 2 of 2. **Control.** With one client id for the whole burst, 5.0 MB/s.
- **Cause.** Once the registry has `MAX_METRIC_COUNT` metrics, `Quotas.limitClientId` maps every id without a named quota to `other`, also one that already has a sensor.
- **Script.** `client-ids-merge-quotas.py`.

## overload-2: aborted transactions fill the heap, and the cluster stays down

- **Promise.** L2, L5, U1, U9 and W10.
- **Trigger.** The object store is paused for 70 s, while 16 Java producers abort 4,400 transactions of 1,000 partitions each on two brokers. One broker is then killed.
- **Effect.** The survivor ends with `OutOfMemoryError: Java heap space` within about 20 s. In one run, the brokers were restarted with the store back and the producers gone. They halted nine times in all, and after 95 s all 1,051 partitions were still unavailable.
- **Runs.** 2 of 2. A third needed no kill: after 5,181 transactions, pauses of over 1.3 s got both brokers fenced, and one halted. A single broker reached its limit of 4.2 million entries with about 440 of 512 MiB, and survived.
  The default 6 GiB was not run. By arithmetic, a survivor there needs three or four such WALs.
- **Control.** With 6,773 commits instead, the survivor's heap was at most 234 MiB in its last samples, and `status --check` passed.
- **Cause.** `TransactionIndex` keeps each aborted transaction on the heap until it is uploaded. Its only limit is `ProducerBudget`, a sixteenth of the WAL, which does not follow the heap. `HeapPlan` does not count it.
- **Script.** `aborted-transactions-fill-heap.py`; `SATURATION_RESTART_SECONDS=90` adds the restarts.

## overload-3: producers that disconnect from a saturated broker get it fenced

- **Promise.** L2, L5 and L6.
- **Trigger.** 400 librdkafka producers, each with five records of 900 KB outstanding, saturate a volume of 150 MB/s. Their process is killed. Earlier unthrottled writes had let the kernel enlarge the broker's receive buffers, to between 1.4 and 7.7 MB.
- **Effect.** Request memory rises from 28 to 430 MiB, against a budget of 18, and direct memory runs out. Each failed allocation takes the log thread 0.6 s. Another producer waited 39 s, and the broker was fenced.
- **Runs.** 2 of 2, the first of which ended 15 s into the stall, and once with protocol-level producers. Without the earlier writes, 500 librdkafka producers reached 265 MiB, and 500 Java producers 56 MiB, without an error. The default 6 GiB was not run.
- **Control.** With SIGSTOP instead of SIGKILL, 34 MiB and 0.5 s.
- **Cause.** `DirectSocket.handle` passes `EPOLLRDHUP` to Netty, which reads the whole socket buffer although reading is off. `RequestInput.addReceived` allocates for it without permission. `ClosedConnectionCharge` applies only in a later task, after all events of that poll.
- **Script.** `disconnects-exhaust-direct-memory.py`.

## overload-4: full Metadata over TLS stops a broker for over a minute

- **Promise.** L2, L5, L6, L9 and L10; L11 for the log.
- **Trigger.** 40,000 partitions. Protocol-level TLS clients request all topics, 1.4 MB, and read slowly: 3,000 at 50 KB/s, or 8,000 at 20 KB/s at the default 6 GiB.
- **Effect.** The `response` gauge reaches 1,100 to 1,700 MiB against a budget of 36, or 5,700 against 256, and direct memory runs out. A producer on a plaintext listener waited 81 s, of which 56 s were after the clients had gone; at 6 GiB, 32 and 20 s.
  `status --check` passed during a stall. Netty's `SslHandler` logs a warning for each closed connection, up to 2,932 in a run.
- **Runs.** 3 of 3. With 1,500 clients and 30,000 partitions, the gauge reached 885 MiB without a stall. **Control.** On plaintext, 1 MiB and 30 ms.
- **Cause.** `DispatchedRequest.submitResponse` admits a large response by its unshared bytes, and cached Metadata is shared. TLS copies it for each connection. `ResponseOutput` charges that copy afterwards, and no Metadata response waits for that budget.
- **Script.** `tls-metadata-exhausts-direct-memory.py`.

## overload-5: an election resets the desired broker count (minor)

- **Promise.** M24.
- **Trigger.** The load of three brokers needs eight, and the controllers' leader is killed.
- **Effect.** `tidelog_controller_desired_brokers` falls from 8 to 3 for 4 s. In the sudden rise below, it fell from 5 to 2 for about 10 s. The provisioner was called with 2, and with 5 only 26 s later.
- **Runs.** 3 of 3. **Control.** With a follower and a broker killed, it stays at 8.
- **Cause.** A new leader's `Autoscaler` publishes the number of active brokers until it has load reports.
- **Script.** `election-resets-desired-count.py`.

## What held

Each row is one run, after which the cluster was normal without help, apart from the restart of killed nodes.

| Load | Promises | Result |
|---|---|---|
| librdkafka with zstd at two or more times the machine's capacity, on three brokers of 2 GiB. The leader and a broker killed together, then the next leader frozen for 10 s | W1, W2, W7, M10 | 3,150,719 records verified in two groups. Writes paused for 2.4 s, and no other broker was fenced. One partition's deliveries paused for 49 s; not traced |
| 4,000 KIP-848 and 4,000 classic groups of protocol-level members, with 50 offsets each. The leader and a broker killed together, then a broker frozen | G1, G2 | 137,883 commits and 336,100 positions checked. No member had to rejoin |
| 10.2 million lz4 records in a compacted topic, 90% of them on five keys, with tombstones, a kill and a freeze | H12, H13 | All 434,700 keys had their last value, in a scan of 2.2 million records |
| Key compaction of batches of up to 60 MB | H15 | Four passes, and no halt |
| The takeover of a backlog of 1.4 GB beside as much of the survivor's own, in an outage, at 2 GiB. One replay was direct, one through a reader, and one in a share group | M2, U1, W7 | Writes paused for 0.8 s. The share group got all 3,049,011 records, and both replays had dense offsets. The direct one fell to 1 to 4 MB/s for about 15 s while the share group read at full speed |
| Ten share groups with slow workers on 400 cold partitions, at 6 GiB | L5, W7 | Cold reads held at most 232 of 256 MiB, and an ordinary replay of 200 MB took 8 s |
| A rise from 9 to 90 MB/s at once, with `--autoscale 1:5`. The leader and one of two brokers killed during the growth | W1, W7, M25 | 4,389,088 records verified. Writes paused for 6.7 s on saturated cores. The fleet grew to five, and was back at two when the run ended |
| TLS: 1,500 slow replays; 1,500 slow uploads of 900 KB; 8,000 producers | L2, L6 | Another producer waited at most 0.6 s |
| Batches that decompress to 200 MB, from 300 producers, recompressed with gzip | L2 | The same |
| 19,798 aborted transactions of 200 partitions, without an outage | P10 | No error, and at most 349 MiB of heap |

After the freeze among the 8,000 groups, `status` attributed a stall of 10 s to the volume service (`SLOW_VOLUME`), although only a broker had been stopped. That was seen once.

## The scripts of earlier bugs about limits

They ran one at a time on the 6 cores, although they ask for 10.

| Bug | Result |
|---|---|
| routing-1 | Holds: the home did not halt |
| saturation-1 | Holds: responses took at most 257 MiB, against a budget of 256 |
| saturation-2 | Holds: at most 653 of 744 MiB of direct memory |
| reading-4 | Holds: at most 2,078 of 4,096 descriptors |
| saturation-3 | Holds: all 1,000 cold records by the second batch |
| saturation-4 | Holds: caught up 24 s after a pause of 15 s |
| reading-6 | Holds: 37.3 MB/s of a partition that receives 14 |
| saturation-5 | Holds: the slowest acknowledgement took 61 ms |
| saturation-6 | **Shows, in 2 of 2 runs.** As the slow consumers start, tail consumers fall to 39 and 8 of 100 MB/s, and lag by 3.2 and 4.0 s. They are normal again within about 9 s. The control lagged by 0.3 s |
| saturation-7 | Holds: 39 of 100 KB/s each, with 229 closes |

## Untried leads

1. overload-3 without a kill: producers that disconnect at their request timeout behind a full WAL; also through a home, and with TLS.
2. overload-2 at 6 GiB, and in a drain. Whether aborted transactions that fill `ProducerBudget` in an outage lock out new idempotent producers.
3. overload-1 for `consumer_byte_rate` and `request_percentage`, and across principals.
4. A partition with millions of uploaded aborted transactions: `AbortedRanges` and decoded index pages hold them on the heap.
5. Thousands of compacted partitions with `max.compaction.lag.ms`, since each needs a job of its own.
6. The pause of 49 s in librdkafka's deliveries above, which is close to its session timeout.
7. Quotas beside saturation, enough short-lived producers to cause evictions, and any of these loads with three replicas.
