# linking-9: a relayed batch is acknowledged although the source has given its offset to another

**State:** fixed.
**Test:** `LinkFailureTest.aBatchThatTheSourceLosesBeforeItsCopyIsNotAcknowledged`

**Found by:** Reading the relay during these fixes. Only the simulation has shown it.

**Trigger.** The source acknowledges a batch, and loses it in an unclean election before its copy. Another batch takes the offset.

**Cause.** The relay compared only the copy's end.

**Fix.** The owner compares the header of the batch that it copies at that offset, and answers `REQUEST_TIMED_OUT` if it differs. If the partition also moves in that interval, the former owner has only the next one's end, so the client gets what the source itself had answered.
