# clients-7: KafkaJS loses records without a key

**Found by** the independent test of the clients. Sequential calls with 10 records without a key lost 19 of 6,740 in 24 moves.

**Cause.** A retry runs the partitioner again (`sendMessages.js`), and skips each broker object that has answered the call. The
[earlier workaround](../decisions/kafkajs.md) replaced only the objects of a move's source and target, so a record that now mapped to a third broker was never sent.

**Fix** (`KafkaJsRacks`).

- Every Metadata response to a KafkaJS producer without idempotence has new racks for all brokers. A hash of the leaders would miss
  a retry without a change of leader, such as one whose refresh precedes the detection of a kill.
- The hosts get a new notation too, for [J2](J2-kafkajs-loses-records-advertised-seed-address.md).
- The workaround needs Produce 7, Metadata 6, and ApiVersions 2 or none on one connection. Before, Metadata 6 was enough.
- That refresh waits 100 ms. So does a Metadata 6 request among the first four of a connection without ApiVersions.

**Failed attempts.** Without the delays, five of eight producers with concurrent calls stalled for 30 s. A call that fails just after a refresh starts
a second one, which replaces objects that are still connecting. KafkaJS then takes a closed socket for a connected one. Delaying only the
first refresh left 257 request timeouts. With both delays there were none; the release had 3,473.

Records lost / stored twice in 24 moves, with 10 records per call and 8 concurrent calls (about 12,000 records each):

| Seed | Keys | Release | Fix |
|---|---|---|---|
| Bootstrap address | No | 45 / 896 | 0 / 1,584 |
| Bootstrap address | Yes | 0 / 562 | 0 / 1,177 |
| Advertised address | No | 57 / 741 | 0 / 1,539 |
| Advertised address | Yes | 51 / 497 | 0 / 1,220 |

With more concurrency, an advertised address still loses records: see [J3](J3-kafkajs-refresh-connection-without-produce-gets.md).

**Cost.** About twice as many duplicates in a move. Each refresh takes 100 ms longer and reconnects to every broker. The second delay also reaches
KafkaJS's consumers and Admin clients, and any other client that sends Metadata 6 without ApiVersions.

**Test.** `KafkaJsMoveTest.storesRecordsWhileSinglePartitionsMove`, of which three of four cases fail without the fix. No test covers the delays.
