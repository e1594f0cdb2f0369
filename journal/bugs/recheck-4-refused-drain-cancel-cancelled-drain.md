# recheck-4: a refused `drain --cancel` cancelled the drain

**Found by** the independent check of the fix of [listener-1](listener-1-broker-drained-exited-after-drain-cancel.md), which caused it. The command failed for a fenced broker, which then rejoined instead of draining.

**Cause.** `ConflictTracker` recorded the resources of refused commands as changed.

**Fix.** It records them only for the status OK.

**Test.** `CommandAdmissionTest.resumesADrainWhoseCancellationWasRefused`.
