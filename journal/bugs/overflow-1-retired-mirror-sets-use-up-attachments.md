# overflow-1: retired mirror sets use up the attachments in an outage of the object store

**State:** fixed.
**Test:** `MirrorTest.keepsRetiredPairsUntilABackupAndRestoresThroughThem`

**Found by** 4 of the simulation's first 200 seeds with a long outage. Their mirror has 1 MiB, and is replaced every few seconds. With the defaults, it takes nine
replacements in one outage, such as nine restarts of the only volume service.

**Cause.** A retired set stays until a backup names its successor, and it stayed attached. A new leader or a restore could then not attach the current set, also after the outage.

**Fix.** The leader detaches all but the last two retired sets, and a restore does the same with the sets that it has read.
