# Independent test of clients, connectors and the operator's procedures

Tested at `97e0a498`. The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state.

All runs had 3 cores of a machine with a load of 70 to 90, and `-XX:TieredStopAtLevel=1` except those of SASL sessions. Steal time was not recorded.
The operator's runs had the layout of the guide to plain machines on loopback addresses, with a script instead of systemd, and without TLS or SCRAM.

## integrations-1: one unreachable owner stops KafkaJS on all partitions of a reader

- **Promise:** F21, K5. The fix of tunnels-3 covers only homes.
- **Trigger:** a reader is cut from one of three brokers for 40 s. A group reads one partition of that broker and one of a healthy broker.
- **Effect:** the healthy partition is delayed by 44.4 and 47.5 s, and the member rejoins over 1,500 times.
- **Runs:** 2/2. **Control:** in the same runs, 0.1 s for kafka-python, and for KafkaJS with only the healthy partition.
- **Cause:** a reader answers Fetch itself, with `NOT_LEADER_OR_FOLLOWER` in every response. Only `ForwardedFetch` tests `DISCARDS_RESPONSE_WITH_ERROR`.
- **Script:** `reader_cut_stops_kafkajs.py`

## integrations-2: a reader that cannot read keeps its partitions, and `status --check` passes

- **Promise:** O8, O9, W7.
- **Trigger:** one of two readers is cut from the object store, or from the broker, and still reaches the controller.
- **Effect:** a librdkafka consumer gets 320 of 640 records in 90 s. `status --check` exits with 0, and the reader's `/health` passes. The first cut gives the finding `SLOW_OBJECT_STORE`, and the second nothing.
- **Runs:** 2/2 and 1/1. **Control:** 640 of 640 without a cut.
- **Cause:** `HealthSampler` and `ProblemFinder` sample only brokers. A reader stays listed and ready however its reads and polls fail.
- **Script:** `status_ignores_reader.py`

## integrations-3: one controller's short list of volume services makes every WAL unreplicated

- **Promise:** B1, R1, R10, R23, R24, O8.
- **Trigger:** a replaced controller's `volume.service.addresses` lists only two of the three services, and that controller is later elected.
- **Effect:** within 20 s, every WAL has one replica, on service 0. `status --check` with the right settings exits with 0. When machine 0 then loses its disks, **200 of 600 acknowledged records are lost**.
- **Runs:** 2/2. **Control:** with the full list, three replicas and no loss.
- **Cause:** the state has no list of services until `tidelog volumes` changes it, and `ReplicaPlacement.getReplicaCount` derives the default from the leader's own settings. The leader only logs that its state has volumes at an unknown index. A restore refuses the same settings.
- **Script:** `short_service_list.py`

## integrations-4: the batches behind a refused sequence are appended in a restored topic

- **Promise:** B2, W2, P1. It is a remainder of undo-8.
- **Trigger:** a producer sends sequences 0 to 19 to a topic, restarts with 0 to 17 in its successor, and continues in the restored topic with five batches in flight.
- **Effect:** 18 and 19 are refused, and 20 to 22 appended. The retry in a new epoch stores those three twice, out of order.
- **Runs:** 2/2, with a socket that sends franz-go's requests. franz-go itself was not run, because the machine has no Go module registry. Its `handleReqRespBatch` ignores a success behind a failed batch, as the script does.
- **Control:** no duplicate with one batch in flight, with a second purge, or without the deletions.
- **Cause:** `SequencePolicy` refuses only apparent duplicates, and `RetryHistory` tracks a refusal only from sequence 0.
- **Script:** `producers_across_restoration.py`

## integrations-5: `declare-lost` counts the replicas of an emptied disk

- **Promise:** R13, and the quorum check that fixed maintenance-2.
- **Trigger:** while all brokers are down, service 2 returns with an empty disk. The operator then declares the stopped but intact service 0 lost.
- **Effect:** the command reports that each WAL keeps its volumes on services 1 and 2, and needs no `--force`. `status` then reports `WAL_CORRUPT`. Starting service 0 recovers every record.
- **Runs:** 2/2. **Control:** if service 2 keeps its disk, the WALs recover without service 0.
- **Cause:** `LossDeclarationCheck.losesReadQuorum` counts every volume that is not declared lost, and discards the listing that it has just requested.
- **Script:** `wrong_declaration.py`, with `ORDER=empty-first`

## A defect of kafka-python

Without idempotence and with several requests in flight, it stores records twice when a SASL session ends, because it discards responses that it reads together with the close.
In 112 expiries each, Tidelog had 11 duplicates and Kafka 4.4 had 8. A sequential producer had none. The script is `sasl_expiry_duplicates.py`.

## What held

| Run | Promises | Result |
|---|---|---|
| KafkaJS (plain, idempotent, transactional, `acks: 0`), kafka-python and librdkafka with `client.rack`, in three zones and through a reader. Tokens of 20 s, and 7 moves, drains, kills and pauses that spared the home | F2, F18, G11, K5, S6 | 46,908 records, none lost or reordered, and no rebalance. kafka-python had 6 duplicates without idempotence and two stalled transactions, probably from expiring sessions |
| The same with 16 faults that included the home, the reader and the controller, in two runs: tokens of 40 s, and no SASL | B1, B2, F4, P9 | 100,812 records, none lost, duplicated or reordered. The transactional kafka-python stalled in both, as documented |
| Connect 4.4 with an exactly-once source and a sink, in those runs. The last had two workers, and paused the source's worker during broker kills | K7, P10 | 22,909 lines, each stored once and delivered |
| One commit before a close, at the coordinator, another broker and a reader; eight requests without groups or partitions on each route | F11, F24 | 60 of 60 commits took effect, and every request was answered |
| Each volume service's disk replaced in turn, with `status --check --wait --controllers` between | R2, R11, R18 | 600 of 600 records |
| Restores: on each machine, beside two old directories, copied to all, interrupted, with swapped services, after empty controllers, with needless flags | C10 to C12, O8 | 25,055 records, none lost. The check failed in each broken state |
| An upgrade from 0.4.0 with early and repeated `finish-upgrade`, a paused old reader, and the old release's `quorum restore` and `history repair` | C15, C16 | 5,949 records, none lost. Each mistake was refused, and the reader exited |
| A duplicate `node.id`, a cloned machine, interrupted and concurrent `restart`, a restore to one controller beside the former two, a restore within `volumes replace`, `declare-lost` of a running service | R15, R21, R24, C6 | 13,851 records, none lost |
| A lagging replica, a wrong declaration, and then an emptied disk | R5, R13 | 15,493 records, none lost |
| A restarted broker whose Kafka port is blocked | M26, O8 | It was evacuated. The check passed after 5 s, and failed from 17 s on |

One further run of the clients reported missing records. All those with an offset followed a stalled producer's open transaction, whose timeout the checker had not awaited.
The checker now waits, and the repeated run is the one without SASL above.

## Untried leads

- Of three commits that precede a close, the last never took effect (20 of 20 on each route, the coordinator included). Kafka was not compared.
- An unanswered commit before a close undid an acknowledged one that followed 2 ms later on another connection: 198 and 199 of 200 through a hop, and 9 at the coordinator. The documents allow that.
- integrations-3 with `wal.replicas` or `volume.service.zones` on one controller, and `volumes add` under such a leader, which would store the short list.
- `status --check` passes when the only reader keeps exiting, and by reading when only a reader has found unreadable history.
- A reader answers an empty transactional id with `NOT_COORDINATOR`, and a broker with `INVALID_REQUEST`.
- The old release's `quorum restore` ends with a stack trace and code 70 at feature level 3.
- tunnels-2 was only read. TLS, SCRAM, systemd, and a lossy restore beside running brokers were not run.
