# recheck-5: a repeated `scale` succeeded before a killed broker's WAL was uploaded

**Found by** the independent check of the fix of [listener-4](listener-4-repeated-remote-scale-succeeded-while-broker.md). During an object store outage, `scale 2` exited with 0 while `drain 2` failed.

**Cause.** A remote `scale` waited only for members and DRAINING brokers, and a fenced broker that has exited is neither.

**Fix.** It waits for every registered broker that does not remain, and then for the WALs of brokers that the controller has removed.

**Cost.** `scale` also waits for the takeover of a broker that failed without a drain.

**Test.** `RemoteClusterTest.scalesNeitherPastAFencedBrokerNorBeforeAnEarlierDrainEnds`.
