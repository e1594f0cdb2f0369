# Independent test of undelete, share groups and the upgrade from 0.4.0

The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state. Its undelete-N are undo-N there, except undelete-1, which is in undelete-3. Its upgrade-1 and upgrade-2 are release-1.

The commit is 9b29def8, and "the release" is d57fd0fe. Every find ran on unchanged processes, on two cores. The worst come first.

## undelete-1: a topic restored with `--as` acknowledges writes and drops them

- **Promise:** B1, W1: an acknowledged write is never lost.
- **Trigger:** No fault. An idempotent producer writes N records to `orders`. The topic is deleted and restored with `undelete orders --as orders-restored`. The same producer instance then writes to the new name.
- **Effect:** Its first N records there are acknowledged and never stored: 500 of 500 with a default Java 4.4 producer. The last five batches get the offsets of other records, and the earlier ones get -1. Later records are stored, so no error ever appears. librdkafka 2.14 with idempotence lost 20 of 20.
- **Runs:** Java 2 of 2, librdkafka 2 of 2. **Control** (a new producer instance): none of 1,010 lost.
- **Cause:** `DeletionTransitions.restoreTopic` changes the name and the id, but the partitions keep their producer state. The client starts the new name at sequence 0, and `BatchAdmission.checkSequence` takes those batches for retries. `minContinuousProducerId` handles only sequences that are too high.
- **Fix:** After a rename, forget the sequences of earlier producers, and keep their epochs and open transactions.
- **Script:** `undelete-1-renamed-topic-drops-writes.py`

## upgrade-1: no controller starts on the release's data if a link has ever copied a topic

- **Promise:** operations.md: "This release opens the data of every earlier one", and any node can be rolled back until `finish-upgrade`.
- **Trigger:** No fault. The release copies a topic through a link, and the cluster restarts with the new build. It also happens after `link promote` and `link delete`, so it affects every cluster that has migrated from Kafka.
- **Effect:** The controller halts in `Snapshots.readTables` with `CodecException: fieldNumber=6 has wireType=3, expected 0`. The release still starts afterwards. The rollback fails too: once the new build has copied a topic, before `finish-upgrade`, the release's controller halts with `wireType=0, expected 3`. A rolling upgrade with a link was not run.
- **Runs:** Upgrade 2 of 2 (one with `--promote`), rollback 2 of 2. **Controls** (a restart with the release; a rollback without a link): both start.
- **Cause:** `RecordCodec` numbers fields by position, and `createTimeMs` was inserted before `startOffsets` in `TopicLink` and in `LinkCommand.SourceTopic`. `StoredTypesTest` has no listing of the release, only `0.3.0.schema` and `format-2.schema`. A comparison of all records and enums found no other insertion in a type that looks stored or sent.
- **Fix:** Append both fields, decide what their default of 0 means, and add the release's listing.
- **Scripts:** `upgrade-1-linked-topic.py [--promote]`, `upgrade-1-rollback.py`

## upgrade-2: the rolling upgrade from the release stalls Java consumers

- **Promise:** B5, M1: a move delays a request by at most 5 s. The journal's own upgrade-1 was this bug against 0.3.0.
- **Trigger:** `node.zone` is set, one upgraded broker runs beside two of the release, and a partition moves every 2 s.
- **Effect:** Default Java consumers received nothing for 16.2 and 28.2 s, and logged 25,251 and 35,762 invalid fetch responses.
- **Runs:** 2 of 2. **Controls** on the same cores: 0.8 s with all brokers on the release, and 1.5 s mixed without zones. Neither had an invalid response.
- **Cause:** The last commit moved `FeatureLevel.OMITTED_RACKS` to 3. The release always omits the racks, so at level 2 an upgraded broker sends them again, and the brokers disagree. By reading, that also brings back drivers-1 (rebalances and skipped records) until `finish-upgrade`.
- **Fix:** Return the constant to 2.
- **Script:** `upgrade-2-racks.py [--no-zones]`. It runs the checkout's own `ConsumerStall.java` and `sandbox.py`.

## undelete-2: a restoration loses a position that a transaction committed

- **Promise:** B4, and undelete.md: a topic returns with the groups' positions, and a transaction that was open at the deletion ends as its producer decided.
- **Trigger:** No fault. A transaction has sent its offsets, its input topic is deleted, and the transaction commits. The topic is then restored with `--as`, or after a new topic of its name got a commit. The guide prescribes both procedures.
- **Effect:** The output is committed, but the position is 10 instead of 50. An exactly-once job processes 40 records twice.
- **Runs:** 2 of 2 for each procedure. **Control** (the commit precedes the deletion): 50 in both. A plain `undelete` also gives 50.
- **Cause:** `OffsetArchive.reconcileOffsets` archives only the committed offset, and leaves the pending one under the old name. No pass follows the transaction's marker. A rename then deletes it, because its topic id is gone, or the new topic's commit overwrites it.
- **Script:** `undelete-2-transactional-position.py`

## undelete-5: a raised grace period does not apply until the next election

- **Promise:** undelete.md: "Raise both for a longer period."
- **Trigger:** No fault. `history.erase.deadline.ms` rises from 2 minutes to 24 hours, the controller and then all brokers restart, and `undelete.grace.ms` is set to 1 hour.
- **Effect:** The former limit of 30 s still applies, so a deleted topic is gone for good after 40 s. `status --check` passes. Only `tidelog undelete` shows the effective period.
- **Runs:** 2 of 2. **Control** (the controller restarts last): the topic is restored.
- **Cause:** `Leadership.minEraseDelayMs` is the minimum that any broker has sent in the term, and never rises. By reading, one poll from a broker with a short deadline in its file also purges all older pending deletions at once.
- **Script:** `undelete-5-raised-grace-period.py`

## settings-1: `undelete.grace.ms` accepts an extension that has no effect

- **Promise:** runtime-settings.md lists the setting under "Extend the time to undo a deletion", and says that an invalid value is refused.
- **Trigger:** With default settings, set it to 24 hours.
- **Effect:** The change succeeds and DescribeConfigs reports 86400000, but deletions stay final after 6 hours. Until a broker's first poll of a new leader, `undelete` even lists "24 h 0 min", which one early run saw.
- **Runs:** 3 of 4. The fourth listed before that poll, so the script now waits 35 s. **Control** (1 hour): applies.
- **Cause:** The default of 6 hours equals the limit, a quarter of `history.erase.deadline.ms`, which cannot change at run time. undelete.md states that limit, but `BrokerConfigStore` does not check it.
- **Script:** `settings-1-grace-period-not-extended.py`

## undelete-7: `undelete` turns compaction back on without saying so

- **Promise:** security.md: the audit log has each config change with its old and new value. undelete.md does say that the previous values are written, so this is a misleading answer that causes a loss.
- **Trigger:** An operator sets `cleanup.policy=compact` by mistake, corrects it to `delete`, and later undoes the listed deletion, or any earlier one.
- **Effect:** The correction is listed as "0 offsets, by a retention shortened from retention.ms=-1 and retention.bytes=-1". Undoing it sets `cleanup.policy=compact`. Neither the listing, the output nor the audit log names that change. Compaction then removed 99 of 100 records for good, including those just restored.
- **Runs:** 2 of 2, and a third that checked only the config. **Control** (no policy change): 100 of 100 remain.
- **Cause:** `restoreRetention` writes `cleanupPolicy`. `UndeleteCommand` prints only the two limits, and `ChangeDescriber` has no event for the configs that an undo writes.
- **Script:** `undelete-7-policy-restored-silently.py`

## undelete-4: an acknowledged DeleteRecords is forgotten, and its records return

- **Promise:** history.md: deleted bytes leave the bucket within the deadline. undelete.md: a topic's deletions are listed, and `audit TOPIC` shows who deleted what.
- **Trigger:** A mistaken retention hides offsets 0 to 99. An application calls DeleteRecords below offset 60, which succeeds. The operator runs `undelete TOPIC`.
- **Effect:** Offsets 0 to 59 are readable again, and stay for the whole retention. The listing and the audit log lack the deletion, so the operator cannot know to repeat it. A recorded one would have made the command ask for `--id`.
- **Runs:** 2 of 2. **Control** (DeleteRecords comes first): the topic starts at 60.
- **Cause:** `DeleteRecordsHandler` and `DeletionTransitions.deleteRecords` compare the offset with the visible start instead of the retained start.
- **Script:** `undelete-4-unrecorded-deletion.py`

## undelete-3: undoing one DeleteRecords also undoes an earlier one

- **Promise:** undelete.md: with `--id`, "Earlier ones stay in effect". Only more than 16 deletions are said to share an id.
- **Trigger:** Two admin clients call DeleteRecords on different partitions of one topic, 9 or 12 s apart.
- **Effect:** They become one deletion, so undoing the mistaken one brings back the records of the intended one.
- **Runs:** 2 of 2. **Control** (25 s apart): two deletions.
- **Cause:** `DeletionTable.addDeletion` merges by time alone. Its window of 5 s is read from a clock that ticks every 10 s and stamps a deletion at the next tick, so the window is up to 20 s.
- **Script:** `undelete-3-merged-calls.py`

## undelete-6: a deleted topic's erasure starts a whole grace period late

- **Promise:** history.md's schedule: rewrites start within 7.5 of the 24 hours, 7.5 hours of slack remain, and `status --check` fails after 19.5.
- **Trigger:** A topic that shares objects with a live one is deleted. The deadline is 240 s, so the grace period is 60 s.
- **Effect:** Its bytes left after 128 to 131 s, which is 13 of 24 hours. Seven other kinds of deletion took 67 to 91 s. **No run missed the deadline.** By reading, a backlog is paced to end at about 21 hours, and the alert comes only at 24.
- **Runs:** 3 of 3. The seven other kinds are the **control**; the script's `--control` was not run.
- **Cause:** After `removeTopic`, `selectGraceMs(null, …)` is 0, so the blocks get no `releaseAgeMs`.
- **Script:** `undelete-6-late-erasure-of-topic.py`

## What looks unfinished

- The upgrade from the release has no documentation and no stored listing. Both builds print `tidelog 0.4.0`. The changelog and the guides name feature level 2 and 0.3.0 for undelete, share groups, the audit log and runtime settings, which now need level 3.
- undelete.md says that a restore from a backup loses the later commands. By controllers.md, only `--accept-data-loss` does.
- The report of a lossy restore lists deleted topics like live ones, so `t-0` appeared twice. It said "recovers no record" of a partition whose 410 hidden offsets `undelete` then restored.
- A share group crosses a lost range without an error, and its lag counts that range (4,294,967,466). share-groups.md mentions neither.
- Seen once: after a run that paused broker 2 for 5 s, `status` reported `SLOW_VOLUME` for a stall of 5.1 s, and advised checking the storage.

## What held

`exploration/` has the one-off runs behind these counts. They assert nothing, and need to be beside `support.py` to run.

| Check | Count |
|---|---|
| Two `read_committed` share groups, one of them starting late, with two transactional producers. No skip, aborted read, changed offset or delivery after a confirmed acknowledgement (`share-load.py`) | 1 run: 53,224 committed and 17,443 aborted records, 112,060 deliveries; 3 kills, 4 pauses, 3 rounds of moves, 1 drain, 1 controller kill, 1 deletion with `undelete` |
| Share groups after a re-created and restored topic, a reset, deleted offsets, a deleted group, an added partition and a lossy restore | 6 cases |
| Rolling upgrade, rollback, upgrade and `finish-upgrade` without links or zones. That command refuses an old broker, and an old broker exits afterwards (`upgrade-rolling.py`) | 14 restarts, 12,615 records |
| Erasure within the deadline: topics, DeleteRecords, a partial extent, retention, a compacted topic, a purge, and nested and partly undone deletions | 24 of 24 |
| Pending and purged deletions across `quorum restore`, with and without data loss. Nothing returned by itself. `undelete` then gave the right records and positions, and hid the aborted ones | 4 topics, 2 restores |
| librdkafka producers across a restoration under the same name, also after a re-created topic | 8 of 9. In the ninth, the script did not repeat a timed-out commit, and nothing acknowledged was lost |
| KafkaJS through a home, with and without idempotence | 8 of 10 stored everything. With `--as`, the same instance's sends failed with errors, probably because it still requests the deleted topic |
| A reader, timestamp lookups and key compaction, before and after `undelete` | 1 case each |
| `delete.topic.enable=false` at a broker and a reader; refusal of invalid values; audit events of topics, configs, share groups and `undelete` | 1 run each |

## Untried leads

1. undelete-1 without `--as`: a client that restarts its sequences after a topic's deletion, such as franz-go with `PurgeTopicsFromClient`. The restored topic keeps the producer state.
2. One broker with a short `history.erase.deadline.ms` purges all pending deletions (undelete-5's cause).
3. `DualWriter`, the new handoff between two WALs of one broker, under faults and beside a deletion.
4. `abandon-wal` with hidden records or a deleted topic that has an open transaction.
5. A link whose source deletes and restores a topic, or restores records during a backlog.
6. `undelete` after a reused name while a partition is moving or offline: `raiseLeaderEpochs` tries its handoff only once.
7. The audit log counts the changes beyond 256 KiB of one command as "further resources", so `audit TOPIC` may miss one of 2,000 deleted topics. It also finds no change of the default retention under a topic's name.
8. Hidden records become final at once if later records with old timestamps expire behind them (`hideExpiredRecords` without a cause).
9. Share groups with SASL, ACLs, quotas, `by_duration`, lock renewal or compacted topics. The audit log with SASL and refused logins. The autoscaler's and balancer's runtime settings.
