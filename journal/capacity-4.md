# capacity-4: a broker accepts more offsets than it can recover

**Found by** the independent check of the capacity fixes. Offsets raised the state of a WAL of 64 MiB to 7.3 MB, of which a new WAL
accepts 5.6 MB. 512 partitions stayed offline after a restart.

**Cause.** The groups' limit ignored the WAL's other state.

**Fix.** New offsets and longer metadata stop when all state takes 5/16 of the state ring, plus their usual reserves. After a
takeover, the reserves count from the size that it brought. Existing offsets can always be committed.

**Cost.** Beside much other state, new offsets get `INVALID_COMMIT_OFFSET_SIZE` earlier: at 320 MiB of state with the default WAL.

**Tests.** `GroupStateLimitTest`, and `findings/capacity/accepted-state-exceeds-restart`.

## Members beside a nearly full ring

**Found by** reading. Membership has a fixed limit, and each restart renews the offsets' reserves. Both could take a nearly full WAL
beyond the third of its ring that a new WAL accepted.

**Fix.** A restart is a takeover, so it has the coordinators' reserve of [capacity-2](capacity-2.md), at the same cost. Groups can now
take the state 1/48 of the ring beyond the third, which is 21 MiB with the default WAL.

**What remains.** Groups that exceed the reserve too still leave partitions offline after a restart, and `status` names
`wal.capacity.bytes` while the broker runs. Two attempts at that case failed.

| Attempt | Result |
|---|---|
| Membership also stops at the offsets' limit, plus its reserve | It stops existing groups. Once handoffs had filled the ring to a third, a join of 500 bytes was refused if the groups' own limit was 1/14 of the ring, as with a small heap. With the default limit, it was refused at 17/48 |
| A WAL holds more than 17/48 | At 18/48, the smallest WAL could not finish a rotation: see [capacity-2](capacity-2.md) |

A takeover can fill a WAL to exactly what a new one accepts. The next member is then either refused or beyond that size, so only a
larger WAL avoids both.

**Tests.** `StateCapacityTest.recoversItsOwnWalAfterMembersHaveJoinedBesideANearlyFullStateRing`.
`recoversItsOwnWalAfterMembersHaveExceededTheCoordinatorsReserve` shows the remaining case, and is expected to fail.
