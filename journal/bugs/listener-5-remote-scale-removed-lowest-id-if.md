# listener-5: a remote `scale` removed the lowest id if that broker was paused

**Found by** the independent check of the fix of [admin-7](admin-7-remote-drain-scale-succeeded-although-broker.md), which caused it.

**Cause.** Fenced brokers sorted after the active ones, and were therefore drained first.

**Fix.** `scale` selects by id. It refuses if a broker that would remain is fenced, since that one may never return.

**Test.** `RemoteClusterTest.scalesNeitherPastAFencedBrokerNorBeforeAnEarlierDrainEnds`.
