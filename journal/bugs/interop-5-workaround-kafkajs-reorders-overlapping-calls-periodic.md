# interop-5: the workaround for KafkaJS reorders overlapping calls at a periodic refresh

**State:** fixed.
**Test:** `MetadataProtocolTest.listsTheSameRealBrokersAtEachRefreshOfKafkaJs`

A client with a [home](../decisions/home-brokers.md) gets the real racks, so a refresh replaces no connection. The rest of this page describes 0.3.0.

**Found by** the independent test of clients and connectors. Without a move or a fault, about one call was stored after a later one at each refresh.

**Cause.** `KafkaJsRacks` makes each refresh replace the broker objects, so the calls that waited for it then wait for each new connection under `Broker.lock`.
KafkaJS's `Lock.release()` takes more microtasks when another call waits, so the last waiter overtakes its predecessor.
A trace showed calls 21 and 20 swapped before they were encoded, and with `release()` patched in the client, the script passed.
The former connections play no part, contrary to the report. The requests carry nothing from which a broker could restore the order.

**Failed attempts.** Each of three producers refreshed nine times. For the last column, a producer made 20 sequential calls without keys, and one connection failed in each.

| Metadata response | Reordered records per producer | Lost, of 210 |
|---|---|---|
| New racks after 100 ms, as released | 90, 90, 70 | 0 |
| New racks at once | 90, 90, 50 | Not run |
| Racks that are a hash of the leader epochs | 10, 10, 10 | **63** |

The hash still differs from the real racks at the first refresh. A client's first response must have those, because it could be a consumer's ([kafkajs.md](../decisions/kafkajs.md)).
The hash loses records because a retry after a failed connection finds the same leaders ([clients-7](clients-7-kafkajs-loses-records-without-key.md)).

**Why no response separates the two.** A periodic refresh must keep the racks, and a retry's must change them. Both are the same request, and the failure
that precedes a retry can be on another broker's connection.

**Rejected,** and not built:

- The hash only for connections whose records all had keys. The same call can have records without a key for another broker, and the first refresh would still reorder.
- The real racks while no leader has changed. That has the same loss, and leaves the client in the state in which [J3](J3-kafkajs-refresh-connection-without-produce-gets.md) loses records.

**To avoid it,** await each `send()` before the next one with the same key. A `metadataMaxAge` above the producer's lifetime removes only the periodic refresh.

**Test,** expected to fail: `findings/interop/kafkajs-reorders-at-refresh.py`.
