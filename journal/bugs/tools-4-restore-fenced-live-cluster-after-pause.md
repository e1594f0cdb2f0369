# tools-4: a restore fenced a live cluster after a pause of the volume service

**State:** fixed.
**Test:** `MirrorTakeoverTest.aCopyDoesNotServeWhileTheOnlyLiveControllerIsPaused`

The proof below overlooked that a paused controller keeps its address. A restarted quorum now needs a majority of the addresses in its state. See [the decision](../decisions/three-volume-mirror.md). The rest describes release 0.3.0.

**Found by** the second independent test of the operator's tools. The service paused for 3.5 s after a restore's first read of the heartbeats.
The restore succeeded, and the live leader stopped serving.

**Cause.** `MirrorReader` compared two reads that were 3 s apart. The pause counted toward that time, and the second read overtook the queued heartbeat.

**Fix.** It reads every 250 ms, and counts only those intervals. A round that takes over 1 s starts a new observation of 9 s, which covers the timeout
of a heartbeat that was lost. That happens at most ten times, so a restore also ends on volumes that are always slow.

**Cost.** A restore takes up to 9 s longer for each slow read.

**Limit.** Controllers that alone cannot reach the mirror looked stopped, and were fenced; see the last section.

**Test.** `MirrorTest.aRestoreBesideALiveClusterRefusesAfterAPauseOfTheVolumes`.

## A copy of the controllers' directories

The same mistake, found by reading, let such a copy take the mirror over: `MirrorCheck` compared two reads that were 1 s apart. A first fix
observed again only after a slow read, and missed shorter pauses. A live cluster also writes no leader heartbeat while it replaces a paused leader.

**Fix.** Both checks use `HeartbeatObserver`. A controller with peers observes for five more election timeouts, 3 s in all by default.

**Cost.** After a restart of a majority of three or five controllers, the leader serves 2 s later. If every poll takes 1 s, it observes for about a minute.

**Tests** in `MirrorTakeoverTest`: `aCopyDoesNotServeAfterAPauseOfTheVolumes`, `aCopyDoesNotServeAfterAShortPauseOfTheVolumes` and
`aCopyDoesNotServeWhileTheLiveControllersReplaceTheirLeader`.

**What remains, and why.** The copy takes over if the live cluster has no leader that reaches the mirror during the whole observation.
Pause every live controller, or kill every one, and start a block-level copy of their disks. In both cases it reads the same bytes from its disks, the volumes and the bucket,
and no former controller answers. After the kill it must serve, because that is a restart after a power loss. It therefore also serves during a pause
that outlasts its observation, whatever that lasts. The [claims](J13-delayed-write-overwrite-frame-mirror.md) then stop the original leader, so no decision is lost.

`MirrorTakeoverTest.aCopyDoesNotServeWhileTheOnlyLiveControllerIsPaused` is expected to fail.

## Live controllers that cannot reach the mirror

A restore asked only the controllers of its own settings, which may name new machines. Before it fences a mirror, it now also calls the addresses in the restored state, and refuses if one answers.
A restore that finds no complete mirror, as at a second site, does not ask. One from a clone of the volumes beside a live cluster now needs `--force`.

Controllers that reach neither the mirror nor the restore's machine send it nothing, exactly as after the loss of their machines, which is the case that a restore exists for. They are fenced, and no decision is lost.

**Test.** `QuorumRestoreTest.refusesToFenceARunningControllerThatCannotReachTheMirror`.
