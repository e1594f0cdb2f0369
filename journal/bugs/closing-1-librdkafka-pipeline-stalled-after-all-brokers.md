# closing-1: a librdkafka pipeline stalled after all brokers were killed

**State:** open. Fixed as reported: see [J5](J5-librdkafka-hung-send-offsets-transaction-after.md) and [closing-1](closing-1-librdkafka-pipeline-stalled-after-all-brokers.md).
**Expected-to-fail test:** `BrokerDepartureTest.releasesLibrdkafkaFromAKilledBrokerWithBothCoordinators`, which has always passed

**Found by** the final independent record of the core, once in four runs. One exactly-once member reported neither progress nor an error for 90 s after the restarts. Nothing was lost.

**Cause.** Not established, because the run has no stack. The last broker had both coordinators, which matches the open part of [J5](J5-librdkafka-hung-send-offsets-transaction-after.md).

**Not fixed,** and no change was tried. [The report](../reports/closing-fetch-without-min-bytes.md) has the command.
