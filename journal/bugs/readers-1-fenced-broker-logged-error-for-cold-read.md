# readers-1: a fenced broker logged an error for a cold read

**State:** fixed.
**Test:** `ChainReaderTest.failsAsAFormerOwnerOnceTheViewHasNoTails`

**Found by** a run on separate machines: `A step of a cold read failed`, with a `NoSuchElementException`. The read failed and was repeated, so no answer was wrong.

**Cause.** A broker without a role in a partition gets no tails for it. After a fence the leader epoch is still the same, and the log publishes
that view before it closes the partition. A read in between found no tail for its offset.

**Fix.** A view without tails means that the broker no longer owns the partition. The answers to readers had the same gap.
