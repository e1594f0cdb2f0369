# revocations-4: the copy of a compacted topic's lost range is too wide

**State:** fixed. The fix of [linking-5](linking-5-source-lost-range-fails-topic.md) caused it, and it was never released.
**Test:** `LinkFailureTest.aCopiedLostRangeExcludesTheOffsetsThatCompactionHasRemovedBehindIt`

**Found by** the independent check of that fix. The source had compacted away the first records behind a lost range. The copy's range reached to the next surviving record,
so a group that had committed in between read 30 records on the source, and none on the copy with `auto.offset.reset=latest`.

**Cause.** `LostRangeProbe` took the range's end from the batches, but compaction also removes the range's empty batch.

**Fix.** The batches only bound the range. A second connection, which sends no reset, fetches the last offset of that bound, and bisects unless it gets `OFFSET_OUT_OF_RANGE`.
The first version fetched without a wait, which the simulation accepted. A real source delays that error until it has read its fence, so an empty response now causes a retry.

**Cost.** Two more requests for each probe, and about 30 more after such a compaction.

**Rerun.** All 21 comparisons of the finder's script were equal.
