# undo-8: a producer that restarts its sequences in a topic's successor can lose batches in the restored topic

**State:** open.
**Test:** None. `SequenceRestartTest.refusesRestartInARestoredTopic` covers the restart at sequence 0, which is refused.

**Found** by reading, from a lead of the independent test of `undelete`. It has not been run, because franz-go was not available.

**Trigger.** A franz-go producer that addresses topics by name purges a deleted topic, and so restarts at sequence 0 in a new topic of that name. That one is deleted, the first is restored, and the producer continues without another purge.

**Cause.** The restored partition still has the producer's higher sequences, so it takes the next batches for retries.

**Not tried.** The partition could forget the sequences of earlier producers once the name has been reused. That needs the offset of the restoration in its durable state, as [undelete-3](undelete-3-restoration-under-another-name-loses-records.md) describes.
