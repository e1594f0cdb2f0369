# listener-1: a broker drained and exited after `drain --cancel`

**Found by** the independent check of the fix of [fleet-8](fleet-8-pause-cancelled-drain.md), which caused it. The drain was cancelled while the broker was cut off.

**Cause.** The broker resumed the drain from the last phase that it had seen.

**Fix.** That command carries the version of the broker's last view, and the leader refuses it after a later cancellation.
[recheck-3](recheck-3-controller-restart-ended-drain-fenced-broker.md) covers a leader that has restarted from a newer snapshot.

**Test.** `CommandAdmissionTest.resumesADrainInANewRegistrationUnlessItWasCancelled`.
