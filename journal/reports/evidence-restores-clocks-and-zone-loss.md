# Check of the fixes of J26, J7, core-7, tools-2 to -6, recheck-3, recheck-5, ordering-1 and ordering-2

The scripts are in `findings/evidence`. All ran against `178e7e2b`.

## evidence-1: a restore from a former copy of the volumes reports no loss, and loses later topics

- **Promise.** C10, C11, B1. The fix of tools-2 covers only a storage without the cluster's volumes.
- **Trigger.** The volume service's data is moved, and the former service keeps running. Later, `quorum restore --into` gets the former address, without `--force` or `--accept-data-loss`.
- **Effect.** It prints "The mirror has every later decision, so no acknowledged record is lost", and omits a topic that followed the last backup. Its generation has its mirror on the former service
  and takes precedence, so a restore with the right address then needs `--accept-data-loss`. The topic and its 1,000 acknowledged records are lost, although no volume was.
- **Cause.** `MirrorReader.finishReplay` reports COMPLETE unless a claim exceeds the applied index. Nothing checks that the mirror has reached the backup's own position.
  Such a check would refuse a copy that is older than the backup.
- **Runs.** `restore_from_former_volumes.py`: 2 of 2. The control, with the right address, loses nothing.

## evidence-2: `abandon-wal` discards records that the recoverer would upload

- **Promise.** The rule of the fix of tools-5, that records which a running broker can upload need `--force`. W14's wording covers only an existing volume.
- **Trigger.** During an object store outage, a broker is killed and recovered. Its volume is then lost, and `abandon-wal --confirm` follows.
- **Effect.** The command succeeds without the new warning, and 1,000 of 1,000 acknowledged records are lost. Consumers could not read them at that time.
- **Cause.** `AbandonWalCommand.run` refuses only the phase RETIRED. The holder of a recovered WAL also completes its pending upload without the volume.
- **Runs.** `abandon_recovered_wal.py`: 2 of 2. Without the command, all records are readable after the outage (2 of 2).

## evidence-3: one DeleteRecords for many partitions deletes records that follow its timeout

- **Promise.** W1, as in ordering-2. No retry, queued request or fault is needed.
- **Trigger.** Offset -1 for 5,000 partitions of one broker, with `volume.latency.us=100000` and a client timeout of 1.5 s. The client writes 100 records after the timeout.
- **Effect.** The request's first partition keeps those records, and its last partition loses all of them.
- **Cause.** `DeleteRecordsHandler.handleRequest` computes `delayed` once. `checkDeletion` reads the high watermarks in batches of 256, each after the previous batch's WAL commit.
  The age must be checked where the high watermark is read, or all must be read before the first wait.
- **Runs.** `wide_delete_records.py`: 2 of 2. The control, with 200 partitions, ends before its timeout and deletes only the earlier records.

## evidence-4: with a boot id for each container, one wrong clock of two deletes all records

- **Promise.** H11: with two clocks, retention is never early. The fix of tools-3 reopens control-1 for such containers.
- **Trigger.** One machine runs the controller and broker 0, which read different boot ids, and restarts them 8 days ahead. Broker 1 has the right time. All host ids are defaults.
  LXC (`lxc_setup_boot_id`) and systemd-nspawn (`setup_boot_id`) mount a random boot id in each container. The script makes that mount itself, and runs neither.
- **Effect.** Within 11 minutes, 100 of 100 records with a retention of 7 days are deleted. The leader logs the right clock as behind "the median of 3 clocks".
- **Cause.** `BootId.mayBeSameKernel` takes different ids as proof of different kernels, so `ClockVotes` counts the machine twice.
  `BootId.readBootId` could return UNKNOWN if that file is a mount point. The script of tools-3 would then need another way to model its hosts.
- **Runs.** `containers_outvote_right_clock.py`, which takes 12 minutes: 2 of 2. The control, with one boot id for both nodes, deletes nothing.

## The replaced tests

| Test | Verdict |
|---|---|
| `tools/one_of_three_clocks_stops_retention.py` | Its checks, timing and workload are as strict, and it passes. Its input is narrower: it no longer covers equal ids, whose reports cannot be told from those of two machines, so the change is justified. Its mounts are also those of containers on one machine (evidence-4) |
| `BalancerTest.limitsTheMovesInProgressWhileManyBrokersDrain` | Stricter. It drains the same 40 brokers of 300 partitions and keeps the lower bound. With `MAX_FLEET_MOVE_COUNT=1056` it fails, which the former upper bound would allow |
| `VolumeServiceNodeTest.spreadsVolumesOverNodesAndReportsANodeThatAListingOmits` | As strict for the new contract, and it passes. It drops the rule that a partial listing fails, and checks the omitted node's availability, `hasVolume` and the failure of all nodes instead. By reading, no caller of `listVolumes` discards data because of an omission. It does not check which volume is listed, or that the other node stays available |

## What held

- J26, `metadata_in_common_stall.py`: connections stayed open through a stall of 10 s. This used the bundled volume service, not Ceph.
- J26, `isolated_zone_holds_clients.py`: 40 Java clients left an isolated broker after 8 s, whether or not it reached a controller.
- J7, `tail_reads_under_moves.py`: about 153,000 deliveries at both isolation levels were right through five drains and a kill, and no buffer stayed charged.
- recheck-5, `repeated_local_scale.py`: a repeated local `scale` waits too.
- The script of tools-4 with pauses of 3.5, 6.5, 9, 14 and 25 s.
- The scripts of tools-2, -3, -5 and -6 (the paused broker), recheck-3 and -5, and ordering-1 and -2; `ordering/probes_in_rolling_upgrade.py` and `bucket/upgrade_under_load.py`.

The fix of core-7 was read, and its rounds ran in those drains. Its own script was not run. `index.tsv` still lists recheck-3 and recheck-5 as open, and the README lists recheck-3.

## Untried leads

- After ordering-1, one controller that is down and another that cannot read the bucket stop a restarted broker's uploads. The journal records no such cost.
- `MoveQueue` compares a target's incoming count with the limit of the current source, so a source with large rounds may starve one with rounds of 32.
- `MirrorReader.detectWrites` cannot see a live cluster through a former copy of the volumes, so the restore of evidence-1 probably also succeeds beside one.
