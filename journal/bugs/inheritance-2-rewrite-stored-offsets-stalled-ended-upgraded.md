# inheritance-2: the rewrite of stored offsets stalled or ended an upgraded broker

**Found by** the independent check of the first attempt at [coordinators-10](coordinators-10-re-created-topic-inherited-offset-retention.md). With 960,000 offsets commits waited for up to 20 s, and with 1.9 million the heap was exhausted.

**Cause.** Each shard rewrote all its offsets in one event, directly after its load.

**Fix.** That rewrite is undone. `OffsetTopicIdMigration` writes batches of about 16 KiB, and none before `finish-upgrade` or within 5 s of a load.

**Tests.** `OffsetTopicIdMigrationTest.rewritesEachOffsetOnceInBoundedBatchesAndStops`. `upgrade_with_many_offsets.py` and `migrate_many_offsets.py` in `findings/inheritance` need `OLD_LAUNCHER`.
