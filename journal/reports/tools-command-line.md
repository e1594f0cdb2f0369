# Findings of `tools` at 5a5df216

The scripts are in `tools/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with the Python of `.tools/python`.
Some need `OLD_LAUNCHER`, the launcher of `8f42828f`. The suggested fixes are untested.

## tools-1: one host with the former bucket's address still loses records

- **Promise:** W1. This remains of bucket-2. Its journal file names the case, but the known issues do not.
- **Trigger:** the bucket is moved during a full stop. One host's settings file, which its controller and its broker share, keeps the former
  `object.endpoints`. That controller later wins an election. `flush.interval.ms` was shortened, and the balancer was off.
- **Got:** the broker's upload to the former bucket is committed, while `status --check` exits with 0. After its drain, 990 of 1,000 acknowledged
  records are unreadable. They exist only in the former bucket.
- **Cause:** `BucketProbes.verifyEndpoint` compares a broker's bucket once, with whichever controller leads then. Nothing compares the controllers' buckets.
  By reading, that leader also stores its backups in the former bucket, and deletes what the real bucket's backup needs (C9).
- **Fix:** a leader answers probes and stores backups only after a majority of the controllers has read its own probe.
- **Repeated:** 2 of 2 runs. The control, in which only the broker is outdated, passed.
- **Script:** `outdated_host_after_bucket_move.py`

## tools-2: with a wrong volume service, a restore's report advises the step that discards intact WALs

- **Promise:** C10, C11. No volume is lost. This is the mistake that `open-gate` and `abandon-wal` already refuse.
- **Trigger:** default settings. The controller's disk is lost, and the settings of `quorum restore` name another volume service. The report says
  "The mirror is incomplete" and "Add --into DATA_DIRECTORY --accept-data-loss", without a word about the settings. The operator does so.
- **Got:** a later restore with the right settings fails, although the mirror and the WAL are intact. With `--accept-data-loss`, 1,000 of 1,000
  acknowledged records are lost.
- **Cause:** `MirrorRestore.verifyRestorable` lacks `VolumeStorageCheck`, and `findNewestSnapshot` then prefers the stored lossy generation.
  Only the error of `--into` mentions the settings; `RestoreReport.addReplay` does not.
- **Fix:** refuse both the report and the restore if the storage lists no volume of the cluster, unless `--force` is given.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `lossy_restore_with_wrong_storage.py`

## tools-3: one wrong clock of three hosts stops retention and sets `LogAppendTime` days ahead

- **Promise:** H11 ("one wrong clock of three or more has no effect on retention"), H7, H9. **The fix of control-1 causes it.** Its journal file
  calls it a cost, and the known issues do not have it.
- **Trigger:** one controller and two brokers on three hosts, with the default `host.id`. One broker's clock is 8 days off from its start.
  The history's intervals and `flush.interval.ms` were shortened.
- **Got:** if it is ahead, the broker with the right clock stores a `LogAppendTime` that is 691,200 s ahead. In both directions, 0 of 100 records
  had expired after 30 s under `retention.ms=5000`.
- **Cause:** the constructor of `ClockVotes` merges the two right clocks into one vote, so `hasMajority` is false and the bounds include the wrong clock.
- **Fix:** merge a controller and a broker only if their addresses or reported machine identities may be one host's.
- **Repeated:** 3 of 3 runs. The control, which configures the controller's `host.id`, passed. **So does `8f42828f`.**
- **Script:** `one_of_three_clocks_stops_retention.py`

## tools-4: a restore fences a live cluster if the volume service pauses

- **Promise:** C12 ("a restore beside live controllers refuses and changes nothing").
- **Trigger:** default settings. `quorum restore --into` runs with its own `controller.addresses` and `host.id`, as in a rehearsal. The volume service
  pauses for 3.5 s just after the command's first read of the heartbeats.
- **Got:** the restore succeeds. The live leader then "cannot serve" until its disk is emptied and restored. The loss of records was not checked.
- **Cause:** `MirrorReader.reportUnlessInUse` counts the pause toward `OBSERVATION_MS`, and the second read overtakes the queued heartbeat.
- **Fix:** read the heartbeats repeatedly, and restart the observation after a slow read.
- **Repeated:** 2 of 2 runs, in the first and second attempt. With a pause at an estimated time, it showed in 1 of 11 attempts. The control passed.
- **Script:** `restore_fences_live_cluster.py`

## tools-5: `abandon-wal` discards, without `--force`, records that a live broker still serves

- **Promise:** the purpose of W14's check, not its wording. The command lists the offsets before it discards them.
- **Trigger:** default settings. A live broker's volume is lost during an object store outage. `abandon-wal` lists its RETIRED WAL, and the operator confirms.
- **Got:** 1,000 records that were readable just before are lost. Without the command, the broker uploads them all after the outage.
- **Cause:** `AbandonWalCommand.requireMissingVolume` tests only the volume, and not whether the WAL's writer still runs.
- **Fix:** require `--force` for a RETIRED WAL, and say that its broker may still upload it.
- **Repeated:** 2 of 2 runs. The control passed.
- **Script:** `abandon_wal_checks.py`

## tools-6: `finish-upgrade` succeeds although a node has the previous release

- **Promise:** C15 ("first checks that every node is upgraded").
- **Trigger:** a broker of `8f42828f` is paused for a few seconds during the command. Or the command's `controller.addresses` names only the leader.
- **Got:** "Feature level 1 is active". The broker halts when it resumes. The controller keeps running, and `status --check` passes. No record was involved.
- **Cause:** `FinishUpgradeCommand.listNodes` omits fenced brokers, and takes the controllers from its own settings.
- **Fix:** also ask each fenced broker unless `BrokerExits.hasExited`, and get the list of controllers from the leader.
- **Repeated:** 2 of 2 runs of each. Both controls passed.
- **Script:** `finish_upgrade_misses_nodes.py`, also with `NODE=controller`

## The changed tests

| Test | Verdict |
|---|---|
| `bucket/rollback_after_lossy_restore.py` | As strict about lost records: a refusal must serve nothing, and every record is required after the next upgrade. It passed. **Less strict about C15**, since it accepts a refused rollback before `finish-upgrade`. It also subtracts all log lines with the refusal from the halts, so a repeated line could hide another halt |
| `StoredClusterTest.aTailOfVersion1ListsTheTransactionsThatAreOpenAtItsStart` | As strict, by reading. Sealed tails keep the same assertion, and a pass fails the build. Open tails moved to a test that must pass and compares the aborted transactions exactly, although for one partition instead of each topic's first |

## What held

Each case ran once, unless a count is given.

| Script or lead | Result |
|---|---|
| `operate_under_load.py` with `MIXED=1` | No violation in 125,000 sends and 9,000 transaction events. Nodes of both releases went through 2 restores, 2 controller replacements, 7 drains or scale-ins, a repair, 9 kills, pauses and cuts |
| `repair_under_load.py` | Two runs, with 1 and 6 damaged index objects per round, kept every expected record of 52,000 |
| `repeated_losses.py` | Two runs of 10 and 6 steps with repeated lossy restores, `abandon-wal` and kills reused no offset, and kept what the reports promised |
| `abandon_wal_checks.py` with `WRONG_SETTINGS=1` | The command refused an intact WAL with the right list of volume services and with five wrong ones |
| `queued_deletion_removes_new_topic.py` | The re-created topic survived. The run does not show whether the broker was fenced, which would also prevent the deletion |
| A graceful stop beside a fast host with the only controller | Nothing expired in two runs; by reading, the nodes' references prevent it |
| An upgrade of the broker first, with `controller.backup.interval.ms=0` | It uploaded its records |
| The unchanged scripts of bucket-1, bucket-3, bucket-4, bucket-6, control-4, listener-3 and owners-3 | Passed. Reading these fixes gave no new case |

`tidelog down` on a copy of a running local cluster's directory did stop the original. That ran once, without a control or a script.

## Untried leads

- A broker that names a copy of the bucket needs no probe to delete, so its deletion jobs succeed while the objects stay in the real bucket (H9).
- `history repair` sends no probe. In a lagging copy, it can rebuild a usage table and commit a location that the real bucket does not have.
- A copy of two of three controllers that takes the mirror over at the live cluster's next pause (`MirrorCheck.waitUntilIdle`).
- `history repair` beside corrupt responses; `abandon-wal --force` with readable tails; a live broker's lost volume with a backlog beyond the hot cache.
- A topic that is created again after a lossy restore; kafka-go and Sarama at a lost range; large zstd windows; late PUTs beside erasure; the mirror's delayed writes.
- The leads of `control.md` and `recheck.md` on ACLs, reassignments, `CoordinatorTime`, cluster defaults, requests with 20,000 changes, and forgotten drains.
