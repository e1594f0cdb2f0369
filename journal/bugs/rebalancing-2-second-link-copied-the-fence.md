# rebalancing-2: a second link copied a promotion's fence

**State:** fixed.
**Test:** None. The fence no longer exists ([rebalancing-3](rebalancing-3-fence-drops-unacknowledged-writes.md))

**Found by** a review and an independent test of the fix of [unlisted-2](unlisted-2-promotion-misses-silent-producer.md), before any release.

**Effect.** Two clusters linked one topic, and were promoted in turn. The second then refused every record of 100 bytes, and its status was healthy.

**Cause.** Its link copied `max.message.bytes=78` like any setting.

**Fix.** A link kept the copy's earlier limit if the source had that value. That code was removed with the fence.
