# The migration guide after the fixes of handbook-1 to handbook-5

Tested at `a99152f3`, with Kafka and MirrorMaker 4.4. "The fix" is `29f5a360` with `6ae3edad`.
The scripts are in switchover/. No find needs a fault, and the suggested fixes are untested.

## switchover-1: after `reset-copy`, a group skips new records in a partition that was empty at the switch

- **Promise.** K8: groups resume at or before their position.
- **Trigger.** A topic is re-created and copied again as the guide says. One partition has no record yet, so the group has no position there on Kafka.
- **Effect.** Every step succeeds, and the group has position 100 in the empty partition. It receives 200 of the 300 records that are written before its start.
- **Cause.** MirrorMaker commits the first copy's checkpoint again. For a topic in `recopied-topics.txt`, `add-missing-offsets` sets `has_source` with `source` = 0.
  That equals the empty partition's end, so the group counts as having read to the end and keeps its position.
- **Caused by the fix.** Yes. The former scripts with today's `reset-copy` refuse the group: "rewound or deleted on Kafka".
- **Fix.** Do not apply `offsets["end", key] == source` to a partition whose checkpoint was discarded.
- **Runs** of `empty_partition_keeps_position.py`. 2 of 2. With `--control`, which writes one record to that partition, the group receives all 300.

## switchover-2: `check-copy` refuses the exact copy of a `LogAppendTime` topic

- **Promise.** K8, and step 2 of the switch, which ends for a complete copy.
- **Trigger.** The topic has `LogAppendTime` on Kafka, and a record at offset 0 has more than about 250 bytes.
- **Effect.** Each run reports that the topic "was re-created on Kafka or copied in part", which blocks the switch. No record is lost.
- **Cause.** `cut -b -300` runs before `sed` removes the timestamp's label. Kafka's `LogAppendTime:` is 3 bytes longer than Tidelog's `CreateTime:`, so the compared prefixes differ in length.
- **Caused by the fix.** Yes, it added the comparison.
- **Fix.** Cut again after `sed`, such as with `cut -b -250`.
- **Runs** of `append_time_blocks_switch.py`. 2 of 2. With `--control`, which uses `CreateTime`, the copy is approved.

## switchover-3: `reset-copy` keeps the first copy's recorded ends

- **Promise.** K8. The guide also says that a group that has not read to the end resumes at or before its position.
- **Trigger.** `check-copy` succeeds at offset 100. The topic is then re-created with 300 records and copied again, and a group is switched at exactly offset 100.
- **Effect.** Every step succeeds, and the group skips 21 of its 200 unread records.
- **Cause.** `copied-ends/TOPIC` still maps offset 100 to the first copy's end, and that row takes precedence over `recopied-topics.txt`.
- **Caused by the fix.** Yes, it added that file.
- **Fix.** Let `reset-copy` delete `copied-ends/TOPIC`.
- **Runs** of `recopy_keeps_recorded_end.py`. 2 of 2. With `--control`, which omits the first `check-copy`, the group is refused, as documented.

## switchover-4: a record that arrives while `check-copy` finishes is skipped

- **Promise.** That of switchover-3.
- **Trigger.** A record arrives after `check-copy`'s temporary group has read, such as from a slowly stopping producer or during a rehearsal on a quiet topic.
  The switch then runs with a second `check-copy`. The group has not read that record.
- **Effect.** Every step succeeds and the record is copied, but the group never receives it.
- **Cause.** Tidelog's end is read after the check of Kafka, so it includes the record. The file has `events,0,100,100,103` and `events,0,101,101,103`, and the first row still applies.
- **Caused by the fix.** Yes, it added the recorded ends.
- **Fix.** Read Kafka's ends again after Tidelog's, and fail if they changed.
- **Runs** of `late_record_raises_end.py`. 2 of 2. With `--control`, which writes the record after the first `check-copy` has exited, the group receives it.

## switchover-5: a second run of `add-missing-offsets GROUP TOPIC` rewinds a switched group

- **Promise.** None strictly: the group resumes before its position. The guide warns of switched topics only for the form without `TOPIC`.
- **Trigger.** Step 4 is repeated after the group has consumed on Tidelog, while it has no member.
- **Effect.** Its committed position falls from 401 to 101, which is 300 records back.
- **Cause.** Any position that differs from the recorded end is set to it.
- **Caused by the fix.** Yes. The former script keeps 401.
- **Fix.** Record each group and topic for which the script has succeeded, and refuse a second run.
- **Runs** of `second_run_rewinds_group.py`. 2 of 2. With `--control`, which omits the second run, the position stays.

## Review of the changed tests

No limit or seed was relaxed, and the changes follow the guide. The changed tests were read, not run.

| Test | Verdict |
|---|---|
| `MigrationGuideTest` | Stricter. It never runs `add-missing-offsets` after `reset-copy`, where switchover-1 and switchover-3 are |
| `recopy_keeps_old_position.py`, through `switch_support.py` | As strict. It still repairs by hand, so it does not cover that path either. `switch_topic` still waits for the translated position, which the guide no longer does |
| `tombstone_in_other_partition.py` | The same check, but `--control` now runs the same steps as the trigger. `MigrationGuideTest` covers the misplaced tombstone |
| `complete_migration.py` | As strict. The wait for the lag left with the guide's step, and `add-missing-offsets` must succeed at once |
| `null_key_stops_copy.py` | It now tests the remedy: the record still stops the copy. It omits the restoration of the three settings |
| `restart_loses_translations.py`, `migration_checks.py` | As strict. They follow the guide's order, and the added retry covers only the setup of Kafka |
| The added tool wrappers | No effect on any check |

## What held

- The five controls, two of which ran `reset-copy`.
- Both clusters accepted and reported the same values for `cleanup.policy=delete,compact`, an empty policy, `retention.bytes=-2`, and extreme values of four other compared settings.

## Untried leads

- Tidelog reports a setting as it was written, and Kafka normalizes it: `compact, delete` against `compact,delete`. A value that is set by hand in that form may fail `check-copy`.
- `check-copy` compares first records only if both clusters have one at offset 0. That excludes a topic after its first expiry, and a copy that is empty on Tidelog.
- `reset-copy` removes no key from a second partition of `mm2-offsets.kafka.internal`, so "in two partitions" may have no remedy.
- A takeover of over 10 s during `reset-copy`'s read may leave some keys without a tombstone.
- Compaction of a record without a key, after the three settings of handbook-5 are restored.
