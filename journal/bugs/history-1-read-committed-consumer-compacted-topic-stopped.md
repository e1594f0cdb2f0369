# history-1: a read_committed consumer of a compacted topic stopped

**Found by** the independent test of the history. Key compaction removed an aborted batch directly before the last stable offset.
The consumer received nothing more, even after the open transaction had committed.

**Cause.** The cold read up to the last stable offset had no bytes. The fetch session kept that result, and its share of the
memory for cold reads, because it discards a result only after sending it.

**Fix.** `ChainReader` replaces every empty result by a batch without records that ends where the read ended, as it did only
before a lost range. The consumer advances, and the session discards the result. The batch does not extend to the Fetch's end
offset, which would skip records in tails.

**Cost.** None.

**Test.** `CompactedMarkerReadTest.advancesAConsumerOverARangeThatCompactionHasEmptied` failed before the fix.
