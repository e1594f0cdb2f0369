# interop-10: KafkaJS stores records twice when it adds topics during overlapping calls

**State:** fixed.
**Test:** `MetadataProtocolTest.listsTheSameRealBrokersAtEachRefreshOfKafkaJs`

A client with a [home](../decisions/home-brokers.md) gets the real racks, so a refresh replaces no connection. The rest of this page describes 0.3.0.

**Found by** the independent test of clients and connectors, as a lead: one producer stored 1,281 records twice without a fault.
With a new topic every 20 or 50 ms, 6 of 8 producers stored 84 to 383 of about 34,000 records twice. With the real racks, none of 8 did, and on Kafka none of 6. No acknowledged record was lost.

**Cause.** KafkaJS refreshes for each new topic, and `KafkaJsRacks` makes each refresh replace the broker objects. Calls then fail with "write after end" or "Closed connection",
or wait for the request timeout of 30 s, and the retry repeats the whole call. By reading, these calls hold a replaced object and connect it again,
and the end of its former socket closes the new one. The duplicates that remained in [libraries-5](libraries-5-kafkajs-failed-sends-when-started-hundreds.md) probably have this cause,
and that bug's script can still fail with them.

**Failed attempt.** A refresh for a new topic waited 10 ms, so that the connections of the previous one could complete. Run side by side, 4 of 12 producers stored records twice with
the delay and 5 of 12 without it. The slowest call of a start on 500 topics rose from 7.6 to 12.4 s.

**Rejected.** Unchanged racks for such a refresh. A retry shares a refresh that is in progress, and would then lose records, as with the hash in [interop-5](interop-5-workaround-kafkajs-reorders-overlapping-calls-periodic.md).

**To avoid it,** await a first `send()` to each topic before calls overlap.

**Test,** expected to fail: `findings/interop/kafkajs-duplicates-at-new-topics.py`. It depends on timing.
