# inheritance-1: an upgrade and a rollback deleted an offset with a long retention time

**Found by** the independent check of the attempt at [coordinators-10](coordinators-10.md).

**Cause.** The rewrite replaced the expiry time by a later commit timestamp, which the previous release ignores for an empty classic group.

**Fix.** The rewrite is undone.

**What remains,** by reading. This release stores a new commit with such a retention time in the same way. After a rollback, that offset expires
`offsets.retention.minutes` after its group became empty, as promise G3 allows. Storing version 1 until `finish-upgrade` would bring coordinators-10 back for that time.

**Test.** `findings/inheritance/rollback_expires_offset.py`, which needs `OLD_LAUNCHER`.
