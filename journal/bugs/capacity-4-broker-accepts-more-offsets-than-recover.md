# capacity-4: a broker accepts more offsets than it can recover

**State:** fixed.
**Test:** `StateCapacityTest.recoversItsOwnWalAfterMembersHaveJoinedBesideANearlyFullStateRing`

[A WAL now grows](../decisions/wal-growth.md) when it cannot take its predecessor's state. The rest describes release 0.3.0.

**Found by** the independent check of the capacity fixes. Offsets raised the state of a WAL of 64 MiB to 7.3 MB, of which a new WAL
accepts 5.6 MB. 512 partitions stayed offline after a restart.

**Cause.** The groups' limit ignored the WAL's other state.

**Fix.** New offsets and longer metadata stop when all state takes 5/16 of the state ring, plus their usual reserves. After a
takeover, the reserves count from the size that it brought. Existing offsets can always be committed.

**Cost.** Beside much other state, new offsets get `INVALID_COMMIT_OFFSET_SIZE` earlier: at 320 MiB of state with the default WAL.

**Limits.** Membership keeps its fixed limit, because one that shrinks would stop existing groups. Each restart renews the reserves.
Both can still take a nearly full WAL beyond what it recovers, and `status` then names `wal.capacity.bytes` while the broker runs.

**Tests.** `GroupStateLimitTest`, and `findings/capacity/accepted-state-exceeds-restart`.

`StateCapacityTest.recoversItsOwnWalAfterMembersHaveJoinedBesideANearlyFullStateRing` shows a remaining case, and is expected to fail.

**Failed attempts at that case.** The reserve of [capacity-2](capacity-2-coordinators-stay-offline-although-state-ring.md) passed the test, and was undone. A limit on membership at the offsets' limit stopped existing groups:
once handoffs had filled the ring to a third, it refused a join of 500 bytes. A takeover can fill a WAL to exactly what a new one accepts.
The next member is then either refused or beyond that size, so only a larger WAL avoids both.
