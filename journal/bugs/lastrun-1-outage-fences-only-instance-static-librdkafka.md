# lastrun-1: an outage fences the only instance of a static librdkafka member

**State:** open. Not tried.
**Expected-to-fail test:** `system-tests/scripts/reproductions/outage_fences_static_member.py`

**Found by** the final independent record of the core, with librdkafka 2.0.2 and 2.14.1. Neither Kafka nor the previous release was run.

**Cause.** At its session timeout, the client clears its member id. With a rebalance callback, it keeps sending Heartbeats until the next `poll()`.
Kafka's coordinator answers an instance id with an empty member id with the fatal `FENCED_INSTANCE_ID`.

**Not fixed,** and no change was tried. `CorrectedShard` could answer such a Heartbeat or OffsetCommit with `UNKNOWN_MEMBER_ID`.

**Test.** `system-tests/scripts/reproductions/outage_fences_static_member.py` is expected to fail.
