# detection-3: an unreachable broker passed its trial between two writes

**Found by** the independent check of the fix of [record-9](record-9-transaction-marker-counted-client-traffic.md). With a write every 60 s, a broker that no client reached regained and kept its full share.

**Cause.** `ClientPathDetector` awaited the hosts that were cut off only while the broker's weight was below 100%.

**Fix.** It awaits them for the documented 15 minutes at any weight. The time between trials keeps doubling while a host is awaited.

**Cost.** The broker still refills while nobody writes, so the next write waits about 8 s. A healed broker can be evacuated at its full share
if, in those 15 minutes, an awaited host uses most other brokers and none uses this one.

**Tests.** `PartialNetworkFaultTest.evacuatesAnUnreachableBrokerThatWasRefilledBetweenTwoWrites`, and `findings/detection/periodic_producer_passes_trial.py`.
