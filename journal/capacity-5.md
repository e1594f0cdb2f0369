# capacity-5: one stalled volume blocks the reloads of healthy WALs

**Found by** the independent check of the capacity fixes. A survivor had unloaded three WALs. One volume stalled, and the 15,000
partitions of the other two stayed offline. The fix of [fleet-12](fleet-12.md) caused it.

**Cause.** A broker reloads one WAL at a time, and volume reads have no timeout.

**Fix.** A reload that is unfinished after 10 s continues, and the other WALs are reloaded beside it, one at a time.

**Cost.** The state of two reloaded WALs can be in memory.

**Limits.** Two stalled reloads still block a third, because their volumes can resume together and the state must fit in memory.

**Tests.** `StateCapacityTest.reloadsAWalWhileTheVolumeOfAnotherIsStalled`, and `findings/capacity/stalled-reload-blocks-other-wals`.

`StateCapacityTest.reloadsAWalWhileTheVolumesOfTwoOthersAreStalled` shows a remaining case, and is expected to fail.
