# homes-1: KafkaJS loses records in the rolling upgrade from 0.3.0

**State:** open.

**Found by** the [independent test of homes](../reports/homes-and-sequences.md). Three brokers and the other nodes were restarted one at a time with `7de8522a`.
KafkaJS 2.2.4 sent 12 records per call to six partitions, one call at a time.

| One run each | Acknowledged and lost, idempotent | Lost with `acks: 0` |
|---|---|---|
| Upgrade from 0.3.0 | 12 of 12,348 | 6,286 of 21,060 |
| Rolling restart of 0.3.0, without its object service | 6 of 14,112 | 9,302 of 18,456 |

The idempotent losses fell in the brokers' restarts. With a home, that producer lost nothing through a resize, pauses and kills.

**Likely cause.** Homes start only at `finish-upgrade`, so the upgrade's own drains reach KafkaJS as errors, as on 0.3.0. One pair of runs cannot show whether the upgrade is worse.
