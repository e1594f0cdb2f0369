# Restores, quorum changes, rollbacks and `status --check`

Tested at `62b126cb`, with `8f42828f` as the previous release. No run lost a record or a position. The scripts are in `findings/lifecycle`,
and the worst find comes first. The causes were found by reading, and the suggested fixes are untested.

## lifecycle-1: a full mirror stops all decisions, while `status --check` and `quorum status` pass

- **Promise.** C8, C2, O8, and M5 for the takeover.
- **Trigger.** The volume service's fault `disk_full` on both mirror volumes, or on the leader's host alone.
- **Effect.** After 60 s, CreateTopics times out, no upload is committed, and both checks exit with 0. The pair is not replaced, and the leader does not step down
  although its followers can write. A broker that is then killed is not taken over. Once the fault ends, the cluster recovers without loss.
- **Cause.** `MirrorVolume.getMissedHeartbeatCount` is the only measure of a volume's health, and heartbeats rewrite a block that is already allocated.
  `MirrorWriter` retries a failing frame or claim without end. `CurrentPair.isUnreachable`, `MirrorRotation.isSwitchDue` and `MirrorLeader.getStatus` do not see that.
  On thinly provisioned storage, the mirror keeps allocating blocks after the WALs have wrapped, so it would be the first to fail.
- **Fix.** Count the age of a volume's oldest unwritten frame like missed heartbeats, and report an entry that stays unconfirmed.
- **Runs** of `full_mirror_passes_checks.py`. 3 of 3, one with `SCOPE=leader`. With `--control`, which injects `unavailable`, both checks fail; with `SCOPE=leader` too, decisions continue.

## lifecycle-2: running brokers never reach the controllers that a restore has added

- **Promise.** C10 and M5. `docs/guides/controllers.md` says that the count changes through a restore, and that brokers may keep running. It names no restart.
- **Trigger.** Three controllers are restored as five, and controller 3 or 4 is elected, at once or at any later election.
- **Effect.** No broker reaches the leader, and a killed broker's partitions stay offline. `quorum status` passes. `status --check` passes after the restore,
  and names the silent brokers only once an added controller has led for some seconds. Restarting the brokers avoids it.
- **Cause.** `SuccessorAddresses.recordList` ignores a list of another size, and `RpcControllerClient` polls a fixed number of addresses. The fix of admin-8 covers only replacements.
- **Fix.** Adopt a longer list that extends the known one, and poll its further addresses.
- **Runs** of `larger_quorum_strands_brokers.py`. 2 of 2, with 4 of 6 partitions writable after 60 s. With `--control`, all 6 are. It restarts leaders until an added one is elected, which takes up to 5 minutes.

## lifecycle-3: after a rollback, the consumer lag disappears for good

- **Promise.** C15, O12, O14. `docs/internals/formats.md` says that earlier releases skip the record of type 10,000.
- **Trigger.** A coordinator of this release is loaded while a member is silent, such as a stopped static member. Its broker returns to the previous release before that member's session ends.
- **Effect.** `/metrics/lag` has no group at all, including unrelated ones, after two session timeouts and another restart. OffsetFetch is right, and `status --check` passes.
- **Cause.** `LoadedTimers` writes its record at feature level 0. `BrokerInspection.addCommittedOffset` of `8f42828f` throws on an unknown type, which fails that broker's whole answer.
  Only this release writes the record's tombstone. A move to an old broker during a rolling upgrade should have the same effect until the partition leaves it.
- **Fix.** Write that record only from feature level 1, or in a form that the previous release decodes.
- **Runs** of `rollback_breaks_lag.py`. 2 of 2. With `--control`, whose member leaves its group, the lag is right.

## lifecycle-4: a controller of the previous release runs and leads after `finish-upgrade`

- **Promise.** C15, C16: "A broker or a controller stops when it reads a level that it does not support".
- **Trigger.** After `finish-upgrade`, a controller is killed before its next snapshot, and starts with the previous release.
- **Effect.** It logs that the activation "was rolled back", and keeps a state that differs from its peers'. `quorum status`, `status --check` and `finish-upgrade` pass.
  Once it leads, the cluster is at level 0 again, and a broker of the previous release joins. No loss follows at level 1, which only a lossy restore uses.
- **Cause.** `TopicTable.replaceEntries` throws `ConfigurationException`, which `CommandApplier` treats like any defect of a command. This release has the same code, so it would skip level 2.
- **Fix.** Let that exception halt the controller. `8f42828f` cannot change, but refuses a snapshot with the level, so every controller could store one at the activation.
- **Runs** of `controller_returns_after_finish_upgrade.py`. 2 of 2. With `--control`, SIGTERM stores a snapshot, and the old controller stops.

## What held

No script in this table ran with `--control`.

| Script | Result |
|---|---|
| `reconfigure_under_load.py --profile fast --seed 11` | No violation in 170,000 sends, through restores from 3 to 5, 5 to 1, 1 to 1 and 1 to 5 controllers, three of them first interrupted; `open-gate` with five controllers; remote restarts and kills. It restarts the brokers after each growth |
| The same with `OLD_LAUNCHER` and seed 12 | No violation in 177,000 sends, with nodes of both releases, restores from 3 to 1 and 1 to 3, drains, kills and object faults |
| `interrupted_first_upgrade.py`, 8 rounds | Upgrades from 0.1.0 with unuploaded WALs kept every record, transaction outcome and offset, through 17 kills of all nodes and 5 restores |
| `erasure_in_versioned_bucket.py`, 2 runs on Ceph's RGW | No deleted record remained in any version after the deadline, also if versioning began after the uploads. `history verify` and a restore passed |
| `status_in_storage_faults.py` | `status` reported 7 lasting faults: full volumes for all hosts or one broker, late or corrupt PUTs, and corrupt, truncated or stalled bodies. Stalled bodies were not reported after about 50 s, but were after 120 s |

## Untried leads

- lifecycle-1 on one volume, which would leave a single copy unreported; with a pair that fills while no volume can be created; and with one inactive placement group on Ceph.
- In a fixed pool, a restore that is interrupted after storing its generation holds four devices, so its repetition needs six.
- The previous release's `quorum restore` should skip the activation as in lifecycle-4.
- After a rollback and a second upgrade, the stale record of lifecycle-3 may shorten a live static member's session.
- If an old owner resumes a producer's entry, `ProducerTable.countStoredSequences` reads this release's checksum as the first stored sequence, and may acknowledge an unstored batch.
- Two erasure attempts that are planned from one state both subtract `releasedBytes`, which may cancel a release before the next index update.
- A local `drain` of a broker that is still starting kills it without a drain.
- Not run: an interrupted `history repair`, appending a volume service, replacing `cluster.secret` under load, and suspended versioning.
