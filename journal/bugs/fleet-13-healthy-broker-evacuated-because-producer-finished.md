# fleet-13: a healthy broker was evacuated because a producer had finished

**Found by** the independent test of the fleet. A joining broker was fenced for `CLIENT_NETWORK` without any fault.

**Cause.** The leader expected traffic from the smoothed load, which outlasts a producer by tens of seconds.

**Fix.** `MissingTrafficDetector` expects traffic only for partitions with appends in their previous owner's last report. That alone would leave
a window of 4 s, the lag of the reports. So most busy partitions of the same topics on other brokers must also have had appends over 6.5 s
after the move. If those topics have no such partition, all other topics are the comparison.

**Cost.** If an unreachable new broker blocks the producers of its topics by filling their buffers, it is evacuated only once their delivery timeout
frees them. A producer that wrote only to the moved partitions, and ends within 4 s before the move, still causes one needless
evacuation: its reports equal those of a cut.

**Test.** `PartialNetworkFaultTest.keepsAJoiningBrokerWhoseProducerHasFinished`.
