# integrations-1: at a reader, one unreachable owner stops KafkaJS on all partitions

**State:** fixed.
**Test:** `ReaderTest.omitsAnUnreachablePartitionForKafkaJsUnlessAllAreUnreachable`

**Found by** an independent tester of clients, in 2 of 2 runs.

**How it showed.** A reader was cut from one of three brokers for 40 s. A KafkaJS group got a healthy broker's partition 44 and 48 s late, and rejoined over 1,500 times.

**Cause.** KafkaJS discards a response with any error. The fix of [tunnels-3](tunnels-3-failed-owner-stops-kafkajs.md) covered only a home's forwarded Fetch, and a reader answers with its own Fetch code.

**Fix.** That code also omits a partition whose wait has ended, for a client with this trait, unless all partitions of the request have failed. An omitted partition does not end the request's wait.

In one run of the tester's script, the longest delay was 1.8 s, and the member did not rejoin.

**Cost.** None. The first 2 s of the cut still delay all partitions, as do the 2 s after each wait of over 5 s without any record.
