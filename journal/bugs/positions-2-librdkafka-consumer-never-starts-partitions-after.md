# positions-2: a librdkafka consumer never starts its partitions after its coordinator is killed

**State:** open. See the proof below.
**Expected-to-fail test:** `system-tests/scripts/reproductions/assignment_stalls_after_kill.py`

**Found by** the independent check of the fixes of [acceptance-1](acceptance-1-librdkafka-consumer-ignores-committed-offset.md), [acceptance-4](acceptance-4-kip-848-consumer-failed-permanently-if.md) and [acceptance-5](acceptance-5-librdkafka-admin-client-crashes-when-lists.md). Kafka 4.4 does the same.

**Cause.** The client's assignment changes while an OffsetFetch is in flight. If that request then fails with a transport error, the client does not repeat it. [The report](../reports/positions-committed-offsets.md) has the details.

**Not fixed.** The broker is dead, so the client acts on no response, and none can help. The committed offsets stay intact.

**Test.** `system-tests/scripts/reproductions/assignment_stalls_after_kill.py` is expected to fail.
