# tunnels-3: one unreachable owner stops KafkaJS on all partitions

**State:** fixed.
**Test:** `FetchForwarderTest.omitsAFailedPartitionForKafkaJsWhichWouldDiscardTheOthers`, `remembersAFailedPartitionWhileTheClientBacksOff`

**Found by** an independent tester. The fix of [homes-6](homes-6-empty-fetch-repeats-high-watermark.md) caused it. In a cut between the brokers of a fleet of two, KafkaJS got nothing from a healthy partition for 50 s.

**Cause.** Each response had an error for the unanswered partition, and KafkaJS discards such a response. The home also forgot the failure while librdkafka backed off, and so held a second response.

**Fix.** The response to KafkaJS omits that partition, unless no partition has a result. The home remembers a failure until the partition is answered. The first 8 s of an outage still delay all partitions.

**Script.** The tester's `failed-owner-stalls-other-partitions.py` held in one run: after the first 8 s, the healthy partition's delay was at most 0.3 s.
