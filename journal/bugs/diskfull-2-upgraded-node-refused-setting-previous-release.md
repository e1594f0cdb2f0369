# diskfull-2: an upgraded node refused a setting of the previous release

**Found by** the independent check of the operations fixes. After `restart`, a node with `producer.id.expiration.ms=30m` stayed down.

**Cause.** The fix of [witness-2](witness-2-retention-6m-read-six-minutes.md) refused the unit `m` in every expiration.

**Fix.** Only the topic defaults refuse `m`, because the previous release accepted no unit there.

**Tests.** `QuantitiesTest`, and `findings/diskfull/upgrade_refuses_minutes.py`.
