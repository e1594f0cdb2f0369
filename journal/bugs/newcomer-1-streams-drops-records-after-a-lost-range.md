# newcomer-1: after a lossy restore, an exactly-once Streams job dropped new records

**State:** fixed, with an open remainder.

**Test:** `AbandonWalTest.replaysACompactedTopicOnceAndStartsAfterALostBeginning`, with the client ids of Streams.

**Found by** the tester who followed the manual as a new user.

**Effect.** Restorations long after the loss left up to 41,572 of 270,000 new records without output, or a task unrestored.

**Cause.** A lost range stays in a changelog, and each new connection got `OFFSET_OUT_OF_RANGE` there. Streams then closes the task as corrupted,
which aborts its thread's transaction, and later commits the other tasks' input offsets.

**Fix.** The restore and global consumers of Streams, known by the end of their client id, cross a range that they reach at its first offset.
They have applied no lost record, so the error only made them rebuild the same state. See [the decision](../decisions/lost-ranges-and-streams.md).

**Remainder.** A checkpoint inside a range has lost records in its store, and gets the error once, as after a truncation on Kafka. That can trigger the same reaction.
Without the error, the store would keep records that its changelog lacks. A fatal error would make an exactly-once job wipe its stores, but would stop any other job at each start.
`StreamsAfterLossTest` is marked as an intermittent expected failure. In its one run, all 12 tasks were corrupted and no record was dropped, so the remainder has not been seen.

**Script.** `newcomer/streams-after-restore.py` held in 2 of 2 runs.

**Why no broker can remove the remainder.** The store has updates that no copy of the changelog has, so it must be wiped, and only Streams can do that. A broker can answer the restore consumer with records,
which leaves the store wrong; with no answer or a fatal error, which stops the job; or with an out-of-range or truncation error. Streams handles both of those as a corrupted task, and that handling drops the records.
The checkpoint is a file of the client, so no stored format or numbering of offsets changes these cases.
