# J13: a delayed write could overwrite a frame of the mirror

**State:** fixed.
**Test:** `MirrorTakeoverTest.olderDisksDoNotLeadAfterASecondDelayedWriteHasReplacedTheClaim`, `model/mirror-claims.pml`

From feature level 2, each position has its own claim, also on a mirror of two volumes: a copy of the frame. See [the decision](../decisions/three-volume-mirror.md). The rest describes release 0.3.0.

## Finding

Found by reading, during the design of the mirror. A majority of disks loses an unconfirmed entry, the restarted controllers
write another frame at its position, and the old write arrives afterwards.

## Cause

The check of a restarted leader saw only the writes that had arrived.

## Fix

A leader now completes a `FrameClaim` on a volume before it sends the frames. A leader with an unverified log writes a claim
of its own to a second block, and then reads the first. Every writer reads that second block between its claim and its
frames. So either the new leader sees the old one's claim and asks for a restore, which moves to a new pair, or the old
leader sends no frame. The claims are in the last two blocks, which an earlier release uses only when a pair is completely
full. Such a pair gets no claims.

**One case stays open.** A second delayed write, of an older claim, can replace the newest claim before the restarted leader
reads it. A claim also names the last confirmed entry, so a restore whose frames end before that entry fails and no longer
reports a complete mirror. Only the loss of the very last write remains undetected.

| Rejected option | Reason |
|---|---|
| A new generation after each restart of a majority | Controllers could not start during an outage of the object store |
| A switch to a new pair as the first entry | The delayed write overwrites the switch |
| One claim block for each position | Needs half of the volume, which earlier releases fill with frames |
| A reservation | An admitted write may still complete (`BlockVolume.reserveVolume`) |

## Cost

Each batch of controller commands takes four volume operations instead of two. That latency has not been measured. Produce
and Fetch do not wait for it. A leader of an earlier release neither writes nor reads claims.

## Test

`MirrorTakeoverTest`: `olderDisksDoNotLeadWhileAWriteOfALostEntryIsInFlight` and `aRestoreReportsAnOverwrittenFrame`.
`olderDisksDoNotLeadAfterASecondDelayedWriteHasReplacedTheClaim` is expected to fail. `model/mirror.pml` does not have the
claims.
