# quorum-2: an earlier lost range cancelled a new loss under a controller of the previous release

**Found by** the independent check of the fix of [atomicity-2](atomicity-2-under-controller-previous-release-transaction-still.md).

**Cause.** A coordinator that lost its role in a partition stopped counting that partition's ranges.

**Fix and test.** Those of [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md). The script is `findings/quorum/commit_after_second_loss.py`, which needs `OLD_LAUNCHER`.
