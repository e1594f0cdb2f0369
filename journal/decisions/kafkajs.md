# KafkaJS drops records when a partition moves

[clients-7](../bugs/clients-7-kafkajs-loses-records-without-key.md) has since replaced the hash that this page chose.

## The problem

KafkaJS 2.2.4 keeps a map from broker object to response for each `send()`. Its retry sends only to the brokers that are not yet in
that map. If a refused partition has moved to one that is, the call resolves without those records. Through a resize, two kills and a
rolling restart, it lost 16 of 39,260 records with sequential calls, and 143 of 186,970 with 16 concurrent ones.

## Options

Two were rejected from the client's source, and not built:

- **Forward writes for a short time after a move.** KafkaJS refreshes metadata only after an error or every 5 minutes, so the same
  loss occurs when the forwarding ends. A killed broker forwards nothing, and a drained one exits after 3 s.
- **Let the new leader refuse the call too.** That misses a call that it answers while the old leader is paused or dead.

KafkaJS creates a new broker object when a broker's host, port or rack changes. The rack has no other use in it, so the other
options change the rack. Each row is one run of the same scenario. The figures are lost records / records stored twice.

| Racks | Sequential (about 43,000) | Concurrent (about 195,000) | Other effects |
|---|---|---|---|
| Real | 16 / 24 | 143 / 293 | |
| Changed for every KafkaJS connection | | | Consumers crashed with "Closed connection". With a new rack in each response, they read nothing |
| New in each response, for producers | 0 / 72 | 0 / 938 | Every refresh reconnects to every broker |
| A hash of the broker's partitions, for producers | 0 / 57 | 0 / 758 | Idempotent producers lose records in a new way |
| **That hash, for producers without idempotence** | 0 / 60 | 0 / 633 | Idempotent ones still lose 14 of 47,970 |

## Wrong guesses

- I expected the replacement to be harmless, because `disconnect()` waits for pending requests. It still fails concurrent calls.
- An idempotent producer seemed to gain too: with sequential calls, its loss fell from 9 to 0. But after a failure KafkaJS takes back
  the sequence numbers, and a concurrent call can reuse them for other records, which the broker then takes for a retry.
  With concurrent calls to one partition each and no kill, two producers lost 80 and 110 of 130,000 records, against none with real racks.

## What remains

- KafkaJS reuses its seed object for the broker whose advertised host and port equal the bootstrap address, whatever its rack.
  Another spelling of the host would avoid that, but depends on the client's resolver and certificates.
- A connection counts as a producer's only after its first Produce request, so a refresh on another one gets the real racks.
- With concurrent calls, one call can group its partitions by old metadata and send them to a new object. No run showed a loss from it.
