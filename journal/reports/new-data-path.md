# Independent test of the rebuilt data path

A model that wrote none of the code tested the changes since `45d93780`: the network loop, Produce, Fetch, uploads, state records, takeovers,
elections, snapshots, the stored time and the homes' producer ids. The host had 32 cores and a load average of 30 to 240, so only answers, hangs and crashes count.

**No acknowledged record was lost, changed or moved, no idempotent producer stored a duplicate, and no consumer got a wrong answer.**
One crash was found and is fixed: [datapath-1](../bugs/datapath-1-drained-broker-halted.md).

## Promises and checks

`findings/datapath/run_faults.py` starts a local cluster, stock clients and `tidelog bench`, and executes its steps.
`findings/datapath/check_traces.py` compares the clients' traces with two final scans of the log. Four edits of a passing trace
(a record removed from the log, one from a consumer, an abort changed to a commit, a lowered end offset) were each reported.

| Promise | Check |
|---|---|
| An acknowledged write keeps its offset and content, also with a fenced broker or one old or empty replica (B1, B3, W1, W3) | Each acknowledgement's offset, key, timestamp and CRC against the scan |
| Dense offsets; idempotent order without duplicates (B2, W2, P1) | Each producer's sequence in each partition. Density is not checked on the transactional and the compacted topic |
| No read past the committed end; no skip or rewind; everything is delivered (B4, W4, W7, H4) | Each received record against the scan, for four groups and two readers of random offsets |
| The end offset never falls (W8) | Each ListOffsets answer against earlier answers and acknowledgements |
| Committed positions survive (G1, G2) | Each Java commit is read back. `bench`, `check` and `fault-test` check the rest |
| Transactions are atomic and invisible until committed (P9, P10) | Each record's presence in the `read_committed` scan against its transaction's outcome |
| Compaction keeps each key's last record (H12) | The scan against all acknowledgements |
| Timestamp lookups, DeleteRecords and topic deletion (K1, H8) | Random lookups against the scan; short-lived topics under one producer and one consumer |
| Clients and nodes resume, and no node crashes (W10, M5, M6, M19, C3) | Client errors, the nodes' logs, `status --check` and `history verify` |
| A rolling upgrade, and a rollback before `finish-upgrade` (C15) | All of the above |
| No early expiry; a move takes at most 5 s and copies nothing (H11, P5, M1, M2) | Only `fault-test` |

The producers are Java 4.4, librdkafka 2.14 and, except in upgrades, KafkaJS 2.2.4: idempotent, plain and transactional, with all four codecs, values of up to 5 MB,
`LogAppendTime`, and one request timeout of 700 ms. They send about 4,000 records a second, and `bench` adds 6,000 to 25,000. In run 1, two brokers used eight network threads. Pacing has no metric, and is inferred from the rates.

## Runs

Every `bench` that is counted passed its verification. "Own" is the count of acknowledged records in the traces.

| | Commit | Replicas | Steps | Own | `bench` | Result |
|---|---|---|---|---|---|---|
| 1 | `5eb3693d` | 3 | The main job, below | 565,599 | 3,499,019 light | Passed |
| 2 | `5eb3693d` | 1, then 3 | The upgrade, below. `bench` ended after the first upgraded broker's kill | 2,196,862 | 4,988,496 light | Passed |
| 3 | `e22038a0` | 1 | TLS, 48 MiB of cache; kills in an object store outage; a paused and a killed volume service; all nodes killed; an empty controller | 1,757,236 | Did not connect | Inconclusive, see below |
| 4 | `d13fe6d4` | 1 | Run 3 again, with 60 s for the groups to catch up | 550,135 | 3,499,216 Java | Passed |
| 5 | `5bcd58a7` | 3 | All clients homed; kills and pauses of owners; 2 minutes without a controller leader and one broker | 996,751 | 841,416 librdkafka | Errors from that outage only |
| 6 | `d13fe6d4` | 3 | 240 tail consumers; kills 2 s apart; an empty and an old volume service and an old controller, each with killed brokers; all nodes killed | 638,225 | 2,157,426 light | Passed, but for one `TopicExistsException` across the restart of all nodes |
| 7 | `95d78155` | 3 | 25 MB/s, 2,000 partitions with 60 idle producers each, 64 MiB of cache; five kills, a pause, three resizes | 582,731 | 3,417,655 Java | Passed, and `tidelog check` with 221,149 sends |
| 8 | `842032b1` | 1 | An upgrade with brokers first; two controllers and a broker rolled back; seven kills | 1,055,585 | 5,251,513 light | Passed |
| 9 | `852210d9` | 3 | The main job | 409,851 | 2,999,744 librdkafka | Passed. The cluster stopped before a concurrent `tidelog check` had ended, so that has no result |
| 10 | `2bf6b5cd` | 3 | The main job | 413,772 | 2,997,727 Java | Passed |
| 11 | `2bf6b5cd` | 1, then 3 | The upgrade | 807,951 | 5,501,265 light | Passed |
| 12 | `8bc73934` | 3 | Two resizes, a kill and a pause | 285,744 | 1,873,676 light | Passed |

```sh
run=".tools/python/bin/python findings/datapath/run_faults.py ./tidelog 10000"
$run /tmp/main scale:5 kill:broker-1 pause:5:broker-2 scale:3 copy_disk:volume-service-1 kill:broker-0:controller-0 healthy \
  replace_disk:volume-service-1:broker-2
$run /tmp/upgrade --old-launcher ../0.3.0/tidelog --duration 210 upgrade:controller-0:broker-0 kill:broker-1 kill:broker-0 \
  upgrade:controller-1:broker-1 roll_back:broker-0 kill:broker-1 \
  upgrade:controller-2:volume-service-0:volume-service-1:volume-service-2:object-service-0:broker-2:broker-0 finish_upgrade kill:broker-2 pause:4:broker-0
```

| `fault-test` options | Commit | Faults | Sends | Result |
|---|---|---|---|---|
| `--seed 77101` | `5eb3693d` | 47 | | No node failure; stopped to free the host, so its trace was not checked |
| `--seed 77101` | `e22038a0` | 58 | | datapath-1 four times; stopped likewise |
| `--seed 77102 --profile aged` | `5bcd58a7` | 117 | 596,230 | No violation |
| `--seed 77104 --volume-services 2 --rate 4000 --set volume.reservations.enforced=false` | `842032b1` | 108 | 935,524 | No violation |

## Find

**datapath-1** (M19, W10). A drained broker halted with an error instead of exiting with 0, in 4 of 25 drains at a load average of about 200. No data was lost.
With the fix, 0 of 20 did, but on a less busy host, so the unit test is the stronger evidence. It was not run on `45d93780`; its author says that no release had it.

## Observations that are not finds

- In run 3, at a load average of 220, the Java groups fell minutes behind on the topic with 5 MB records, and one had not caught up 20 s after the last send. Run 2 showed
  such a lag while two of its brokers ran 0.3.0. The likely cause is that the clients lacked CPU. Runs 1 and 4 passed, and `LargeBatches.java` shows no starvation beside busy partitions.
- In run 3, the librdkafka consumer's session expired after the kill of all nodes, and it had no assignment 56 s later. That fits the wait for its former member (X20), but is not proven.
  Two replaying consumers timed out in lookups during the object store outage.
- In run 5, the script restarted one of two killed controllers and waited for it (J36). Sends timed out. Plain producers had no duplicate in the kill and pause before that, and some in their own retries during it.
  KafkaJS's idempotent producer exhausted its retries, and then got sequence errors until the end. That was not compared with Kafka.
- The group coordinator logs up to 50 errors with stack traces when a topic is deleted while it loads.

## Not tested

`acks=0`, SASL, tombstones and wrong clocks outside `fault-test`, clocks during an upgrade, five controllers, zones, more than five brokers or about 2,400 partitions,
rates above 30 MB/s, other volume back ends, real power loss, `abandon-wal`, other homed libraries, and every latency target.
