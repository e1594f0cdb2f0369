# Stored offsets without a topic id, and sends after a timeout

Tested at `c340fbc5`, with `8f42828f` as the previous release (`OLD_LAUNCHER`), on a loaded machine. `4c025127` caused the first two finds.
The scripts are in `findings/inheritance`. The suggested fixes are untested.

## inheritance-1: after an upgrade and a rollback, an offset expires before its requested retention time

- **Promise.** B4, G1, C15.
- **Trigger.** A member commits with a retention time of 30 days on the previous release. Its group is empty for `offsets.retention.minutes`. An upgraded
  broker loads the offset, and then a broker of the previous release does.
- **Effect.** The next expiry deletes the offset: OffsetFetch returns -1 instead of 1000.
- **Cause.** `RetainingOffsetManager.createOffsetRecord` replaces the expiry time with a later commit timestamp. The previous release has Kafka's rule,
  which counts from the time at which a classic group became empty, and ignores that timestamp. By reading, `commitOffset` has the same defect for new commits.
- **Runs** of `rollback_expires_offset.py`. 2 of 2. With the parent of `4c025127` as the new release, the offset remains. `--control` was not run.
- **Fix.** Keep version 1 until `finish-upgrade` if the requested expiry is the later one.

## inheritance-2: the rewrite of stored offsets stalls an upgraded broker, or exhausts its heap

- **Promise.** B5, M1, W10, C15.
- **Trigger.** The previous release holds offsets with a retention time, up to its limit. A rolling upgrade drains them to a broker with `memory.bytes=1536MiB`.
- **Effect.** With 960,000 offsets, commits wait for 11 to 20 s. With two full brokers (1,904,000), the upgraded one ends with `OutOfMemoryError`.
- **Cause.** `createTopicIdRecords` builds a tombstone and a record for every offset of a shard in one event, directly after each load. The timeline
  keeps each replaced offset until the write is durable. A thread dump shows both event threads waiting in allocations of that write.
- **Runs** of `upgrade_with_many_offsets.py`:

  | Case | This release | Comparison |
  |---|---|---|
  | Drain, longest wait for a commit | 20.4 s, 1 run | 2.1 s with `--control`, whose limit is 800,000 offsets |
  | Restart of an only broker, first OffsetFetch (an earlier version of the script) | 29.4 s, 1 run | 5.4 s with the parent of `4c025127` |
  | `--both-brokers` | Exit code 3, 2 of 2 | The parent keeps running, but a coordinator stays offline, presumably for lack of capacity |

  The verdict of `--both-brokers` was narrowed to the exit after these runs.
- **Fix.** Rewrite a bounded number of offsets per event, with one such write in progress per broker.

## inheritance-3: an offset that was pending during the load is still inherited (part of coordinators-10)

- **Promise.** P12.
- **Trigger.** The key has a pending offset when an upgraded broker loads it, and that transaction aborts. Before the next periodic expiry (10 minutes),
  the topic is re-created while the coordinator is paused. The journal covers this case, but the README names only re-creations before the load.
- **Cause.** The timer of the load omits the key, and the abort marker does not schedule it again.
- **Runs** of `aborted_transaction_delays_topic_id.py`. 1 of 1, not repeated: the new topic has offset 1000. The two other groups of that run inherit nothing. `--control` was not run.

## What held

- `4c025127` hides a rewritten offset from a topic that is re-created while its coordinator is paused.
- `09534256`: `check_timeouts_in_upgrade.py` ran 1,531 transactions through an upgrade, kills and a rollback. No record was lost, repeated, reordered or visible after an abort,
  and each group's offset matched. With both brokers upgraded, all 180 refused sends ended in a successful abort. Late commits stay fatal (ledger-5), and so do
  sends that involve the previous release.
- The rewrite changed no offset in the 960 to 1,274 groups of which one was read. A transaction that was pending during the load committed or aborted correctly.

## Changes to existing tests

They are as strict as before. `hidesAnOffsetWithoutTopicIdFromATopicThatWasRecreatedDuringAMove` lost only its `@ExpectedFailure`. `ShardFixture` runs
timers only on request, and `LibrdkafkaTimeoutTest` only gained cases. None of these tests loads a rewritten offset with the previous release, or rewrites many.

## Leads

- Lowering `offsets.retention.minutes` shortens a requested retention by the difference, because only the timestamp is stored.
- The rewrite may use up the WAL's reserve while producers wait (G4). A restart after the `OutOfMemoryError`, and larger heaps, were not tried.
- If the image and the view differ at a load, the offset gets no id before the next load.
- librdkafka's Python binding twice aborted with a corrupt native heap after fatal errors in many threads. The checker therefore uses processes.
