# tools-6: `finish-upgrade` succeeded although a node had the previous release

**Found by** the second independent test of the operator's tools. A paused broker halted when it resumed, and a controller that the command's
settings omitted kept running.

**Cause.** The command asked only the running brokers, and the controllers of its own `controller.addresses`.

**Fix.** It also asks each fenced broker that may still run. Controllers report their number, and the command refuses a list that omits or repeats one.
So does `quorum status`, which reported success for a part of the quorum.

**Cost.** A broker whose machine is down delays the command until the controller removes it, usually after 5 minutes.

**Limit.** The volume services still come from the command's settings.

**Test.** `MixedVersionTest.upgradesAndRollsBackNodesUnderLoad`.
