# lifecycle-1: a full mirror stopped all decisions unnoticed

**Found by** the independent test of restores and `status --check` (`findings/lifecycle/full_mirror_passes_checks.py`). With `disk_full` on both
mirror volumes, or on the leader's host, nothing was decided, while both checks passed and the leader stayed. One full volume was never replaced.

**Cause.** Heartbeats were the only measure of a volume's health, and they rewrite a block that is already allocated. Each one also cleared
the last failure of the frame or claim that was being retried.

**Fix.** `MirrorVolume` tracks every pending read and write. Once the oldest has outlasted the 6 s of one attempt, its age counts like missed heartbeats,
so the existing rules apply: the status names the error, the leader steps down, and the pair is replaced after 30 s. An operation that is slow but
completes within its timeout never counts. A former leader keeps retrying its write, and so keeps reporting the mirror as unreachable, which bounds the elections.

**Cost.** If the volumes are full for every host, each follower is elected once, because its heartbeats succeed. A pair of two full volumes cannot be
replaced, since a restore finds the next pair only through an entry on the current one. A full service that still creates volumes passes the probe of a new pair,
which may write only the heartbeat block: a replaced leader's probe could otherwise overwrite a frame. The pair is then replaced repeatedly.

**Tests.** `MirrorTest.replacesAPairWithAFullVolumeAfter30Seconds`, `MirrorTest.reportsAFullPairUntilItAcceptsWrites` and
`ControllerNodeTest.aLeaderWhoseMirrorWritesFailStepsDownAlthoughItsHeartbeatsSucceed`.
