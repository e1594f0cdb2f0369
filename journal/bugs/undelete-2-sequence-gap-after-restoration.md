# undelete-2: a fatal sequence error in a restored topic

**State:** fixed.
**Test:** `BatchAdmissionTest.aProducerContinuesInARestoredTopicAfterWritingToItsSuccessor`

**Found** on a running cluster, before any release. An idempotent librdkafka producer wrote to a topic, to a new topic of that name, and to the restored first one. That partition knew the
producer and lacked the sequences in between, and `OUT_OF_ORDER_SEQUENCE_NUMBER` was fatal for the client.

**Fix.** After a reuse of the name, a producer from before the restoration may skip sequences, once its batch is known to be its oldest unacknowledged one.
