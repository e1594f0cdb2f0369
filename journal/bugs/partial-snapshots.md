# Failed snapshot transfers stayed on a controller's disk

**Found by** reading Ratis's handling of I/O errors for `diskfull-1.md`, and shown by a unit test only.

**Cause.** Ratis receives each transfer into a new directory under `tmp`, and never deletes that of a failed one. The leader retries every 100 ms.
A follower with less free space than the snapshot needs thus lost that space permanently, and gained a directory with each retry.

**Fix.** `RaftEndpoints` deletes `tmp` before the first chunk of a transfer, unless it is from the leader of an earlier term.

**Test.** `SnapshotInstallationTest.deletesTheFilesOfIncompleteTransfers`.

**Cost.** None. The last failed transfer stays until the next one starts.
