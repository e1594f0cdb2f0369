# The operator's procedures, as documented

Tested at `21e24a55`, with Kafka and MirrorMaker 4.4, and `8f42828f` as the previous release.
The scripts are in `findings/handbook`. MirrorMaker's behavior is inferred from the results, and the suggested fixes are untested.

## handbook-1: after the second copy of a re-created topic, a switched group skips new records

- **Promise.** K8: groups resume at or before their position. W7: consumers never skip.
- **Trigger.** A topic is re-created on Kafka while MirrorMaker runs, and its group reads past its former position. The operator copies it again and switches it
  as `docs/guides/migration.md` says. There is no fault.
- **Effect.** The group's position on Tidelog is 401, and the partition ends at 201. Step 3 accepts the lag of -200, and `check-copy` and `add-missing-offsets` succeed.
  The group then receives 300 of the 500 records that are written before its start, without an error.
- **Cause.** The first copy had a transaction marker after each record, and the second has one in all, so its offsets are lower. The repair keeps the old checkpoint,
  which MirrorMaker never lowers and commits to the new topic. `add-missing-offsets` trusts it, and never compares a position with Tidelog's end.
- **Fix.** Run `add-missing-offsets` after MirrorMaker has stopped, and let it set Tidelog's end wherever the group is at Kafka's end. Require that for a topic that was copied twice, and refuse a negative lag.
- **Runs** of `recopy_keeps_old_position.py`. 2 of 2. With `--control`, which has no re-creation, the group receives all 500.

## handbook-2: the repair's tombstones can miss, and `check-copy` approves the incomplete copy

- **Promise.** K8: each committed record is copied once.
- **Trigger.** The same repair. The guide says to write a tombstone for each key, and names no tool or partition. The operator uses librdkafka's default partitioner, which kcat has too.
- **Effect.** Two of four topics get only the last 50 of their 150 records. `check-copy` succeeds for both.
- **Cause.** `mm2-offsets.kafka.internal` has 25 partitions, and librdkafka hashes a key to another one than Java does. The partition that is read last wins,
  both in MirrorMaker and in `check-copy`. The repair has replaced the recorded topic id, and `check-copy` reads no copied record.
- **Fix.** Give the command, which must write to the key's own partition. Let `check-copy` fail for a key that is in two partitions.
- **Runs** of `tombstone_in_other_partition.py`. 2 of 2. With `--control`, which names the partition, all four topics are complete.

## handbook-3: step 5's restart of MirrorMaker can block the switch of a quiet topic

- **Promise.** K8, and the guide's steps 3 and 4, which end for a group that has read to the end.
- **Trigger.** MirrorMaker has copied a topic of 500 partitions. It is restarted 15 s later for another topic's step 5, with SIGTERM. The first topic gets no further records.
- **Effect.** After two minutes, 278 positions are still not translated, and that count no longer falls. `add-missing-offsets` fails with "has not translated offset".
  The guide's remedy is to read to the end, where the group already is. No record is lost.
- **Cause.** MirrorMaker writes only a few offset translations a second while idle, and drops the rest when it stops. Only a new record produces another.
- **Fix.** That of handbook-1: set Tidelog's end wherever the group is at Kafka's end.
- **Runs** of `restart_loses_translations.py`. 2 of 2, with 278 and 279 positions. With `--control`, which has no restart, all 500 are translated.

## handbook-4: a setting that changes shortly before the switch is never copied

- **Promise.** K8: the procedure copies the topic settings.
- **Trigger.** A topic's `retention.ms` is raised on Kafka from 7 to 30 days, about a minute before its step 5.
- **Effect.** Every check succeeds, and the topic keeps 7 days on Tidelog, so its records would expire 23 days early. The runs show only the wrong setting; no record was deleted within them.
- **Cause.** The guide leaves `sync.topic.configs.interval.seconds` at 600, and no step compares the settings. Since the fix of interop-1, step 5 prevents the next copy of them.
- **Fix.** Set that interval to 5, and let `check-copy` compare the settings.
- **Runs** of `late_setting_is_not_copied.py`. 2 of 2. With `--control`, which raises the retention before MirrorMaker starts, Tidelog has 30 days.

## handbook-5: an old record without a key in a compacted topic stops the copy of all topics

- **Promise.** K8.
- **Trigger.** A topic on Kafka has a record without a key, and later gets `cleanup.policy=compact`.
- **Effect.** MirrorMaker's task ends with `InvalidRecordException`, and another topic's record is not copied either. The guide describes this effect,
  but names only two other exceptions, whose remedies do not apply. No record is lost. Kafka was not run as the target.
- **Fix.** Name the exception in the guide, with a remedy such as an empty `cleanup.policy` until the switch.
- **Runs** of `null_key_stops_copy.py`. 2 of 2. With `--control`, which gives the record a key, both records are copied.

## What held

Each row is one run. In the recorded runs, all clients resumed within 9 s after each procedure.

| Script | Procedures | Result |
|---|---|---|
| `complete_migration.py` | The guide in two stages, without the timestamp settings of step 6. Aborted transactions, records of 5 MB, a compacted topic and both group protocols. Two kills each of MirrorMaker and a broker | 4,887 records were exact, and no group skipped or repeated one |
| `procedures_under_load.py --profile fast --seed 901` | Upgrade, restore, rollback, upgrade, `finish-upgrade` with a killed leader, and restore. Four killed restores | No violation in 145,000 sends, except the one below |
| The same with `--profile default --seed 902` | Restores to 3, 5, 1 and 3 controllers, after eight killed ones. Three replacements, two at a new address. Drains beside a restore, an election, a kill and a cancellation | No violation in 189,000 sends |
| The same with `--profile fast --seed 903` | A replacement, a drain and a restore with both releases. Restores into all three directories, and beside two old ones. A new address, and a rollback | No violation in 142,000 sends |
| `secured_local_upgrade.py` | Upgrade, rollback and upgrade with TLS and SCRAM, then `finish-upgrade`, `drain` and `scale`. Each command was killed after at most 3 s, and repeated | All 39,413 records were stored once, and no send failed |
| `tools/operate_under_load.py --profile fast --seed 904` | A restore, a replacement and a drain among 25 kills, pauses and object store faults | No violation in 143,000 sends |

Two errors occurred while all brokers ran `8f42828f`. In seed 901, a KIP-848 consumer got `UnknownServerException` when it joined a classic group.
In seed 903, one listing of transactions lacked two ids. The changelog lists both as fixed.

## Untried leads

- A setting that Tidelog refuses, such as `remote.storage.enable=true`, is added to a topic that is already mirrored. That may block all later settings of the topic,
  and the guide searches the log only for `Could not create topic`.
- After handbook-2, a tombstone that is read last hides every later position. Each restart of MirrorMaker may then copy that partition again.
- `check-copy` reads no copied record. Markers and smaller batches can enlarge a copy, so `retention.bytes` may delete records that Kafka still has.
- `check-copy` and `add-missing-offsets` read their topics for only 20 s, which may not suffice for 40,000 partitions.
- A kill between the append and the commit of `finish-upgrade`'s command. The one kill here preceded its check of the nodes.
- A migration from a Kafka with ACLs, and an upgrade of a mirror that is nearly half full.
