# replication-3: a program that keeps a disk full blocks takeovers

**State:** fixed.
**Test:** `FileVolumeStorageTest.updatesOfAStateAlternateBetweenTwoExistingFiles`

**Found by** the independent test of replication, at `d57fd0fe`.

**How it showed.** Another program kept appending to the full disk of the only volume service. The second takeover left half of the partitions offline until its file was deleted.

**Cause.** Each reservation and detachment wrote a new state file. The reserve file helped once, and the other program then took its space.

**Fix.** The replaced state file becomes the spare file that receives the next state, so an update needs no block. The file format is unchanged. See [the decision](../decisions/disk-space-in-outages.md).

**Check.** The test checks that the two inodes stay the same. The report's script `replication/full-disk-blocks-takeover.py` held in 3 of 3 runs: neither takeover stalled.
