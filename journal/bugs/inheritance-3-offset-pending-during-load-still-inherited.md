# inheritance-3: an offset that was pending during the load was still inherited

**State:** fixed.
**Test:** `OffsetTopicIdMigrationTest.waitsForAPendingOffset`

**Found by** the independent check of the first attempt at [coordinators-10](coordinators-10-re-created-topic-inherited-offset-retention.md). It was seen once.

**Cause.** The rewrite omitted a key with a pending transactional offset until the next expiry.

**Fix.** After `finish-upgrade`, `OffsetTopicIdMigration` repeats its pass until no such key remains. Before it, this is the remaining case of coordinators-10.

**Tests.** `OffsetTopicIdMigrationTest.waitsForAPendingOffset` and `findings/inheritance/migrate_many_offsets.py`. The reported script, `aborted_transaction_delays_topic_id.py`,
does not test the fix, because it omits `finish-upgrade`. It can pass because one of its groups has an offset with the topic id, by which a load detects the deletion.

The migration no longer waits for `finish-upgrade`.
