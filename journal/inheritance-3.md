# inheritance-3: an offset that was pending during the load was still inherited

**Found by** the independent check of the attempt at [coordinators-10](coordinators-10.md). It was seen once.

**Cause.** The rewrite omitted a key with a pending transactional offset until the next expiry.

**Not fixed.** The rewrite is undone, so this is the remaining case of coordinators-10, and shares its test.
