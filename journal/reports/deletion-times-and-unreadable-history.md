# Deletion times and unreadable history

This report covers the fixes of history-16, operator-17, J55 and J29 in `2300eabf`. **They were only read.** No cluster, reproduction or
test ran, so there is no find, and no evidence that a fix holds.

The reading covered the commit's changes to the product, `JobPlanner`, `IndexJobPlanner`, `KeyCompactionPlanner` and `IndexUpdateJob`.
It showed no path that deletes live records. It did not cover the jobs that erase, merge and delete objects, or `RootEditor`.

## Untried leads

| Fix | Lead |
|---|---|
| J29 | `UnreadablePartitions` drops an entry once the log start exceeds the failed read's offset. DeleteRecords into the middle of a damaged extent would clear `HISTORY_UNREADABLE` until a consumer reads there again |
| J29 | Only a partition's first failed read is kept. With two damaged extents, restoring the first would clear the problem although a consumer had reached the second |
| J29 | The change records failures in one read path of `ColdReader`. A timestamp search that meets damage may not be reported |
| history-16 | An update without retention also commits a time. If it is planned before an interval's end and its `foldTimeMs` falls after it, the shard skips that interval's retention. Whether the two times can differ was not checked |
| history-16 | A deletion also waits for a backup, which the sum of 2 minutes omits. A `controller.backup.interval.ms` above the default may exceed it |
| operator-17 | Every broker restart now leads to merges and erasure checks of objects without deleted records. Compare acknowledged records after kills with a short `history.erase.deadline.ms` |
| J55 | With a lag of 30 s or less, a dirty partition is due after every poll interval, and key compaction is planned before erasure. Many such partitions under load may starve erasure |
| All | Restarts, `quorum restore`, a cluster that mixes this release and `8f42828f`, and the original reproductions |
