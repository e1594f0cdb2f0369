# adoption-1: `abandon-wal` and a lossy restore dropped commits that were uploaded

**State:** fixed.
**Test:** `AbandonWalTest.keepsUploadedCommitsAndDropsPendingOnes`

**Found by** an adoption review. After `abandon-wal`, 3 of 12 groups had no offsets, although nothing was waiting for an upload.

**Cause.** A coordinator loads from the keyed records in its partition's state, which is only in the WAL. `LostTails` created that state empty.

**Fix.** `LostStateScanner` replays the partition's objects into that state before the lost tail is replaced. A lossy restore uses the same path.

| Choice | Reason |
|---|---|
| Group records are replayed with the offsets | Without them, an offset older than the retention would expire before its members return |
| A pending offset is aborted, also in a restore, which commits other records | Its transaction may have aborted, and the group would then skip input |
| `__transaction_state` still restarts empty | Older records would lower producer epochs, and repeat decisions that were finished |

**Cost.** The lost coordinators wait for the object store, and for the upload of their earlier tails.
