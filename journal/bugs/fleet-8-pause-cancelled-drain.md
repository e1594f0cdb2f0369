# fleet-8: a pause cancelled a drain

**Found by** the independent test of the fleet. A draining broker paused for 2.5 s after its command had timed out, and was active with 10 partitions 90 s later.

**Cause.** Every registration is ACTIVE, and only a drain that SIGTERM began was repeated.

**Fix.** A process whose previous registration was DRAINING requests the drain again. A new process still rejoins. The refusal of such a request no longer lets a later SIGTERM skip its drain.
A process that was paused before it saw the drain cannot know of it; the waiting command covers that ([admin-7](admin-7-remote-drain-scale-succeeded-although-broker.md)).

**Tests.** `BrokerRetirementTest.resumesADrainAfterAFenceButNotAfterItsCancellation` and `drainsAtShutdownAlthoughAnEarlierDrainWasRefused`.
