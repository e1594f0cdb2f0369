# operator-5: one `host.id` for several controllers prevented a restart

**Found by** the independent test of the operator's tools. After `down` and `up`, the leader stayed "elected, but cannot serve".

**Cause.** Followers keep the mirror open, and one process per host could open a volume. The leader stepped down only for a peer that had caught up, which none has after a full restart.

**Fix.** The volume service's client locks a volume for each controller separately. The lock protects a WAL's reservation, which the mirror does not use.
A leader whose log is not verified yet also steps down for any peer that reaches the mirror.

The step-down alone would not do: two controllers can each lock one volume of the pair, and the first leader needs both. The back ends `device` and `ec2`
still allow one controller per machine, as [Volumes](../../docs/guides/volumes.md) requires.

**Test.** `VolumeServiceNodeTest.opensAVolumeOnceForEachControllerOfAHost`. The changed step-down has no test of its own.
