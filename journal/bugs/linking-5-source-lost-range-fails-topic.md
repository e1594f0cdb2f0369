# linking-5: a Tidelog source's lost range makes its topic uncopyable

**State:** fixed, from feature level 3.
**Test:** `LinkFailureTest.copiesTheRecordsBehindALostRangeOfTheSource`, `aLostRangeOfTheSourceIsCopiedOnlyOnceItIsRecorded`, `aSourceThatHasLostCopiedRecordsStopsTheTopic`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** The source has run `abandon-wal` or a lossy restore. The topic becomes `FAILED` at that range, and so does a new copy.

**Cause.** The source answers `OFFSET_OUT_OF_RANGE` there, and the link takes that for a truncation.

**Fix.** The link sends the requests of a consumer's reset on a connection of its own, after which the source serves the range's markers and its empty batch (`LostRangeProbe`).
The new command `CopyLostRange` records the range for the copy, and only then are those batches appended. Such a range has a leader epoch of -2, which tells it from one that this cluster has lost.
The batches get the source's current epoch, since the lost one ends at the range's start, and the next validation would report a truncation.

| Option | Verdict |
|---|---|
| Copy the empty batch alone | The copy's consumers would cross it without the error that the source's get |
| Find the range's end by bisection | It misses the markers, so the producer's next commit would end an aborted transaction |
| Let the source recognize links | Sources of 0.4.0 would not |

A copy that already has records of the range still fails, as after any truncation.

**Rerun.** With a transaction open at `abandon-wal`, librdkafka got the same records and errors from both clusters, with `auto.offset.reset` at `error` and at `earliest`, also after two moves and the promotion.
