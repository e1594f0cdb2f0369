# checker-4: a consumer's close makes its home drop batches in a later takeover

**State:** fixed.
**Test:** `ProduceForwarderTest.holdsABatchLongAfterAnEarlierFailure`

**Found by** the tester of recorded client histories, on `d57fd0fe`.

10 s after a homed consumer had closed, another broker was killed. The home held nothing, and KafkaJS lost 8 of 50 records with `acks=0`.

**Cause.** The closed tunnel counted as a failure of the consumer's partitions. `PartitionOutages` took any two failures within 30 s for one outage, which had then lasted over 8 s.

**Fix.** A closed client records no failure, and an outage restarts after 6 s without one. A partition that had no owner at both failures keeps its outage, so sparse requests still fail at once.
`checker/home-drops-batches-after-consumer-closed.py` of the bug reports holds.
