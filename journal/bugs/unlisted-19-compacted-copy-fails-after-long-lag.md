# unlisted-19: a compacted topic fails once its copy lags beyond `delete.retention.ms`

**State:** open.
**Test:** `LinkFailureTest.aCompactedTopicWithoutTombstonesContinuesAfterALongPause`, an expected failure

**Found by:** The review of the project's own files, which already admitted it.

A removed tombstone leaves the same gap as a superseded record, so the link cannot tell whether its copy keeps a deleted key. Continuing would bring back `links-1`.
Only a second pass over the source's keys could decide, which is a new copy. Raise the setting on the source before a long backfill or pause.

**The failed attempt** was to continue below a lag of 10 minutes, which caused [links-1](links-1-copy-commits-aborted-transaction.md).

**Proof that no reading from the copy's end helps.** Let the copy have key K at offset 0. One source then writes K's tombstone at offset 1, and another a value of key L. Both write L at offset 2,
and compact twice. From offset 1 on, they answer every request alike, but only the first has deleted K. A fix must therefore read the copied offsets again on both sides,
and remove what the source lacks, without a tombstone. That was not built. Deleting the topic here has the same result, for a second copy's traffic.
