# J28: a KafkaJS consumer restarted itself after a kill

**State:** fixed.
**Test:** `StaleMetadataTest.kafkaJsConsumerFindsItsNewCoordinatorWithoutARestart`

**Found by** the runs of other clients. Records were delayed by up to 77 s. In the matrix (`findings/matrix`), three of four consumers restarted.

**Cause.** The killed broker was the group's coordinator. KafkaJS looks one up only when it joins, so it retries its heartbeats and commits at the dead one
until it crashes. Its new member then waits for the old one's session timeout.

**Fix** (`KafkaJsRejoinTrigger`). A leader error in a Fetch response makes KafkaJS join again with the same member id. A connection gets one if it has KafkaJS's
form of Fetch, a broker has left within 60 s, and it has paused for 200 ms, as it does before each retry. None of the four consumers then restarted.

**Cost.** A KafkaJS consumer whose handler takes 200 ms looks the same, so its group rebalances up to once per connection after a broker leaves. As in
any move of its partitions, it then receives its uncommitted records again.

**Test.** `StaleMetadataTest.kafkaJsConsumerFindsItsNewCoordinatorWithoutARestart`.

**Undone,** because it probably caused [rejoin-1](rejoin-1-healthy-kafkajs-consumers-skipped-records-after.md). The test is an expected failure.

## After 0.3.0

The text above describes 0.3.0. KafkaJS now takes its home for its coordinator, and the home [forwards](../decisions/request-routing.md) its requests through the takeover.
A kill of the home itself still meets the client's defect, which the compatibility page lists.
