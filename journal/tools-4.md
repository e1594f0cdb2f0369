# tools-4: a restore fenced a live cluster after a pause of the volume service

**Found by** the second independent test of the operator's tools. The service paused for 3.5 s after a restore's first read of the heartbeats.
The restore succeeded, and the live leader stopped serving.

**Cause.** `MirrorReader` compared two reads that were 3 s apart. The pause counted toward that time, and the second read overtook the queued heartbeat.

**Fix.** It reads every 250 ms, and counts only those intervals. A round that takes over 1 s starts a new observation of 9 s, which covers the timeout
of a heartbeat that was lost. That happens at most ten times, so a restore also ends on volumes that are always slow.

**Cost.** A restore takes up to 9 s longer for each slow read.

**Limit.** Controllers that alone cannot reach the mirror look stopped, and are fenced.

**Test.** `MirrorTest.aRestoreBesideALiveClusterRefusesAfterAPauseOfTheVolumes`.

**What remains.** `MirrorCheck` has the same cause: a copy of the controllers' directories compares two reads of the leader's heartbeat, and
takes the mirror over if the volumes pause between them.

`MirrorTakeoverTest.aCopyDoesNotServeAfterAPauseOfTheVolumes` shows a remaining case, and is expected to fail.

**The same mistake** let a copy of the controllers take the mirror over in `MirrorCheck`. After a read that takes over 1 s, it now observes for another 9 s, once.
That delays only a leader that no majority of verified peers confirms, as after a full stop. `MirrorTakeoverTest.aCopyDoesNotServeAfterAPauseOfTheVolumes` fails without it.
By reading, a copy still takes over if a pause covers its whole observation and ends within 1 s after it, or recurs at the end of the second one.
