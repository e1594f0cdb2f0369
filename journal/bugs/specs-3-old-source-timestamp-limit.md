# specs-3: a topic from Kafka 2.8 to 3.5 starts to refuse timestamps

**State:** fixed.
**Test:** `SynchronizationTest.theSingleTimestampLimitOfAnOldSourceAppliesInBothDirections`

**Found by:** The review against outside specifications, at `d57fd0fe`.

**Trigger.** A record two hours ahead got `INVALID_TIMESTAMP`.

**Cause.** The source lacks `message.timestamp.after.max.ms`, so the default of one hour applied.

**Fix.** `message.timestamp.difference.max.ms` replaces either limit that the source lacks or leaves unset.

**Script.** `specs/link-old-source.py` of the bug reports held in 2 of 3 runs. The others were inconclusive.
