# record-9: a transaction marker counted as client traffic

**Found by** the independent check of recorded requests. A broker that no client could reach passed its trial and regained its full share.

**Cause.** Any load marked a WAL as reached, including the appends of coordinators on other brokers.

**Fix.** `MissingTrafficDetector` counts only Produce requests and Fetch responses. Brokers report their total, since a rate misses single requests.

**The same mistake elsewhere.** A trial also passed if its partitions had under five batches a second, or if it blocked every producer, so that
no broker had traffic. Any partition that had appends just before its move now counts. One request from a host outside the cut passed it
too; see [J25](J25-three-kinds-network-fault-not-detected.md).

**Cost.** A healed broker repeats its trial if all producers of its partitions end within about 4 s before the move.

**Tests.** `PartialNetworkFaultTest.doesNotCountMarkersAsClientTraffic` and `endsATrialThatBlocksAllProducers`.
