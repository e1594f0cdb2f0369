# catch-up-2: a large response on another thread empties the hot cache

**State:** fixed.
**Test:** `HotCacheReaderTest.evictsOneSegmentForANewOneWhileAResponsePinsMany`

**Found by** [an experiment](../decisions/lagging-consumers.md#producers-beside-a-catch-up) in which consumers caught up on a thread of their own. The broker read 136 MB/s from its volume, although all records that were not uploaded fit its hot cache.

**Cause,** by reading, and confirmed by the test. A response pins all segments of its batches for some milliseconds. If the log opened a segment meanwhile, evicting the oldest freed nothing, so it evicted on, down to a quarter of the cache.
Any broker with more than one active network thread could do so.

**Fix.** One pinned segment does not count against the budget. In three later runs, which began 2 s nearer to the tail, no thread read the volume. The cache can exceed its budget by that segment.
