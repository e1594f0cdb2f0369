# history-13: a prefetched timestamp lookup returned a removed record

**Found by** the independent test of the history. One client looked up the same timestamp every second. A lookup in another
partition then returned a record that key compaction had removed 45 s before.

**Cause.** Each lookup renewed all prefetched results of its timestamp, and only their offset ranges were checked.

**Fix.** A result records the log start offset and the root of the index that it came from. It is used only if the index that a
Fetch would use now has the same ones. A time to live was rejected: within it, a lookup could still contradict an earlier Fetch.

**Cost.** A prefetched lookup queries the controller if its index is over 5 s old, and searches again after an index update.

**Test.** `TimestampLookupTest.discardsAPrefetchedMatchThatKeyCompactionHasRemoved` failed before the fix.
