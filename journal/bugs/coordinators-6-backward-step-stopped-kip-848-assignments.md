# coordinators-6: a backward step stopped KIP-848 assignments

**Found by** the independent test of the coordinators.

**Symptom.** One of two clocks was set back by 10 minutes. The partitions of a member that left then had no consumer.

**Cause.** `CoordinatorTime` followed the step, and Kafka's coordinator computes no assignment before the last one's time plus an
interval. It spaces the resolution of regular expressions by a stored time too.

**Fix.** A step of one of two clocks no longer moves the [bounds](coordinators-3-one-clock-behind-expired-new-data.md). They still decrease when a fast clock is
corrected, so `CoordinatorTime` never decreases: it advances at half speed until the bound has caught up. A load clears the times
of assignments and resolutions, because the former owner may have been ahead. Assignment intervals of 0 would not have covered
regular expressions.

**Cost.** After the upper bound decreases, offsets expire late by up to that step, for twice its length or until the broker restarts.

**Tests.** `CoordinatorTimeTest`: `advancesAtHalfSpeedUntilADecreasedBoundHasCaughtUp` and `loadsNoTimeOfAFormerOwnersAssignment`.
