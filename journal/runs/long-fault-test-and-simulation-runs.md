# Long runs after the new core, and what they left open

| Run | Commit | Result |
|---|---|---|
| Fault test, default; seeds 42 and 46 | `c634483`, `1f12250` | No violation |
| Reservations not enforced, seed 44; load profile, seed 45 | `1f12250` | No violation |
| With a marker before each acknowledgement: default, seeds 1301 and 1303 | `f5d602b`, `4449ab4` | No violation |
| The same, reservations not enforced, seed 1302 | `1412448` | No violation |
| Faults of 120 s, seed 43 | `c634483` | No violation |
| Aged, seed 41 | `c634483` | Four `WRONG_COMPACTION`, and a budget that the workload did not reach |
| Aged, seed 47 | `cc1adf0` | No violation |
| Simulation, seeds 10,000 to 29,999 | `1f12250` | Seeds 23580 and 25308 failed |
| Simulation, 65,000 other seeds | `b411174` | No violation |
| Extreme requests for 30 minutes | `32c5bc9` | Over 300 of 12,083 requests delayed the second client by more than 100 ms, and one by 873 ms |
| Fault test: default, seed 61; reservations not enforced, seed 63; 300 faults of the load profile, seed 64 | `4a90b39` | No violation |
| Aged, seed 62 | `4a90b39` | `NO_PROGRESS` after 574 faults; see below |
| Aged, seed 51 | `4a90b39` | Four `WRONG_COMMITTED_OFFSET` of one group; see below |
| Aged, seed 65 | `4a90b39` | No violation |
| Extreme requests for 30 minutes | `4a90b39` | Request seeds 11, 3588 and 6180 delayed the second client by 193, 139 and 121 ms |
| Simulation, 12,000 seeds from 200,000 | `4a90b39` | Seed 210557 failed |

## Fixed afterwards

- **Seed 210557:** a restore reported an intact backup as damaged. It kept reading the listed size after a repeated PUT had changed
  it. It now lists again; the seed passes, and `BackupTest` fails without the change.
- **Seed 25308** was a wrong answer. A read of objects took the aborted transactions from the partition's state when it began.
  It finished after key compaction had removed an abort marker, so a consumer would have dropped that producer's later, committed
  records. The state's list now applies only to markers beyond the result. The seed passes with that change alone, and
  `CompactedMarkerReadTest` fails without it.
- **Seed 23580** was the simulated client's defect that `cc1adf0` fixed. It closed a connection with sequences 5 to 7 pending, and
  sent sequence 8 on a new one 1 ms later without failing them.
- **Aged seed 41:** a scan lacked one key's records, and the next, 0.3 s later, had them again. By reading, a broker that regains a
  partition uses the index that it cached up to 5 s before. An index from before the current leader epoch is now reloaded. The run's
  logs were not examined to confirm that this was its cause, but the long run has since passed with that seed.
- That change shifted `HistorySimulationTest`, whose eleventh seed then reported an intact object as truncated. After an invalid range,
  the reader loads the object's layout with a second request, which can be damaged or see another version. It now tries three times.
- **`simulation/check-guards` hung** without the ownership check. That check then failed at once, and Fetch repeated it without a
  delay, so simulated time stopped. Fetch now answers `NOT_LEADER_OR_FOLLOWER`, and all 22 removals are caught.

## Open

- **Aged seed 51.** An idle group committed at 49.7 s, and its offsets were absent at 160.6 s, although the retention is two minutes.
  In between, two brokers' clocks were 120 s behind, at 71 s and 104 s, and a controller started three days behind at 116 s.
  The cluster's agreed time may have run ahead, or the commit's timestamp behind. It was not traced, and the logs were not kept.
  [J1](../bugs/J1-committed-offsets-vanished-early-aged-fault.md) has its likely cause and the rerun.
- **Aged seed 62.** The workload's one Java Admin client completed no call from 785 s to 905 s, after packet loss and a cut between
  all brokers and the clients. Other clients continued, and every broker restarted meanwhile. It resumed once the drains had ended.
  No record was lost. The cause is unknown, because the run has no log of Kafka's client.
- Full Metadata of 40,000 partitions for 1,000 clients takes 1.60, 1.83 and 1.56 s of CPU in its third round, against 1.09, 0.98 and
  0.84 s on 0.1.0 (`bench control --scenario topics`, replication factor 1). It was not profiled.
- A healthy broker was evacuated once for `CLIENT_NETWORK`, while a lone consumer read 2 GB on separate machines.
- A broker's warm-up listens on two unauthenticated loopback ports, and leaves 5 to 13 MiB of direct memory allocated.
- The fast-exit child outlives a broker that dies directly after starting it.
- After `abandon-wal`, a consumer that replays a compacted topic and discards a prefetched error can cross the lost range silently.
- A range that no extent covers stops consumers and fails `history verify`, but not `status --check`.
- On two cores, the tests took 83 minutes without those that need Ceph, QEMU, Kafka or a browser.


## The runs before 0.4.0, in one table

Unless a row says otherwise, each run had a machine with 8 cores. "This release" is 0.3.0.

| Options | Faults | Acknowledged sends | Result |
|---|---|---|---|
| None; two runs | 1,005 and 1,002 | 1.6 and 1.7 million | No violation |
| `--set volume.reservations.enforced=false` | 1,000 | 1.9 million | No violation |
| `--profile aged --seed 47` | 1,001 | 2.5 million | No violation |
| `--profile aged`; seed 41 twice, and seed 52 | 1,001 to 1,007 | 2.0 to 2.4 million | No violation |
| `--profile aged`; earlier runs of seeds 51 and 52 | 684 to 1,007 | Up to 3.0 million | No lost record, but [three defects](aged-fault-test.md#long-runs) that are fixed, and a librdkafka 2.14 consumer that hung |
| `--profile aged`; seeds 51 and 62 before the previous release | Not recorded; 574 | Not recorded | Offsets that expired early ([J1](../bugs/J1-committed-offsets-vanished-early-aged-fault.md)), and an Admin client that stalled ([J4](../bugs/J4-java-admin-client-completed-no-call.md)) |
| `--profile aged`; [seven runs](../bugs/J39-scan-compacted-topic-lacked-key.md) of this release, on 32 shared cores | 6,167 in all | Not totalled | No lost record. Three runs had a client that stalled: J4, [J5](../bugs/J5-librdkafka-hung-send-offsets-transaction-after.md) before its fix, and [J6](../bugs/J6-librdkafka-2-14-consumer-never-returned.md) |
| `--profile load` | 300 | 0.8 million, beside 22 MB/s | No violation |
| `--long-faults 120` | 215 | 1.5 million | No violation |
