# capacity-5: one stalled volume blocks the reloads of healthy WALs

**State:** fixed.
**Test:** `StateCapacityTest.handsOffUnloadedWalsWhileAllTheirVolumesAreStalled`

**Found by** the independent check of the capacity fixes. A survivor had unloaded three WALs. One volume stalled, and the 15,000
partitions of the other two stayed offline. The fix of [fleet-12](fleet-12-too-few-survivors-do-not-serve.md) caused it.

**Cause.** A broker reloads one WAL at a time, and volume reads have no timeout.

**Fix.** A reload that is unfinished after 10 s continues, and the other WALs are reloaded beside it, one at a time.

**Cost.** The state of two reloaded WALs can be in memory.

**Tests.** `StateCapacityTest.reloadsAWalWhileTheVolumeOfAnotherIsStalled`, and `findings/capacity/stalled-reload-blocks-other-wals`.

## Two stalled volumes

**Found by** reading. Two stalled reloads blocked a third, because their volumes can resume together and the state must fit in memory.

**Cause.** A reload counted against that limit even if its volume had never answered.

**Fix.** A reload starts only after a read of the WAL's markers has succeeded (`RecoveredWal.probeVolume`). A WAL that waits repeats
the read in every tick. Any number of volumes that have stalled or failed before their reloads therefore block nothing.

**Cost.** A waiting WAL reads 8 KiB every 250 ms. A reload can start one tick later.

**What remains.** Two volumes that each stop in the middle of their own reload, at least 10 s apart, still block a third. Each may
hold most of its WAL's state by then, and a volume read cannot be cancelled, so a third reload needs more memory.

**Tests.** `StateCapacityTest.reloadsAWalWhileTheVolumesOfTwoOthersAreStalled` and `reloadsAWalAfterAnotherHasStalledWhileWaitingForAStalledReload`.
`reloadsAWalAfterTwoOthersHaveStalledDuringTheirReloads` shows the remaining case, and is expected to fail.

## The fix of the cause

No WAL is read twice any more. Its offline tails stay in memory as encoded snapshots (`OfflineTails`), so a handoff needs no volume. The reloads,
their probes and their four tests are deleted. See [the decision](../decisions/takeover-storms.md#offline-tails).
