# listener-4: a repeated remote `scale` succeeded while the broker still drained

**Found by** the independent check of the fix of [admin-7](admin-7-remote-drain-scale-succeeded-although-broker.md), in an object store outage.

**Cause.** `scale` did not count draining brokers, so it waited for none.

**Fix.** It also waits for them.

**Test.** `RemoteClusterTest.scalesNeitherPastAFencedBrokerNorBeforeAnEarlierDrainEnds`.
