# homes-1: KafkaJS loses records in the rolling upgrade from 0.3.0

**State:** fixed for a home of this release. No later code can fix the exit of a broker of 0.3.0 or 0.4.0.
**Test:** `HomeExitTest`

**Found by** the [independent test of homes](../reports/homes-and-sequences.md). Three brokers and the other nodes were restarted one at a time with `7de8522a`.
KafkaJS 2.2.4 sent 12 records per call to six partitions, one call at a time.

| One run each | Acknowledged and lost, idempotent | Lost with `acks: 0` |
|---|---|---|
| Upgrade from 0.3.0 | 12 of 12,348 | 6,286 of 21,060 |
| Rolling restart of 0.3.0, without its object service | 6 of 14,112 | 9,302 of 18,456 |

The idempotent losses fell in the brokers' restarts. With a home, that producer lost nothing through a resize, pauses and kills.

**Likely cause.** Homes start only at `finish-upgrade`, so the upgrade's own drains reach KafkaJS as errors, as on 0.3.0. One pair of runs cannot show whether the upgrade is worse.

## Six alternating pairs

`findings/homes/kafkajs_upgrade.py` restarts the volume service, the controller and three brokers under 20 producers of each kind, and replaces a producer after a failed call.
The machine was shared, at a load average of 30 to 50.

| Restart with | Acknowledged and lost, idempotent | Of all acknowledged | Lost with `acks: 0`, in % |
|---|---|---|---|
| 0.3.0 | 240, 300, 86, 156, 194, 94 | 0.115% | 39, 26, 29, 26, 26, 25 |
| `f2be7138`, before its rebase | 266, 240, 222, 190, 278, 144 | 0.135% | 32, 46, 32, 26, 22, 48 |

The ranges overlap, but the upgrade's overall rates are 17% and 19% higher. So the runs show losses of the same order, and do not prove that it is no worse.
Each broker that drains still runs 0.3.0, which accepts no tunnel and refuses the moved partitions itself, so no change of this release can hide those moves.

## Why no release can fix it

The first broker to restart drains while all brokers run 0.3.0. Its partitions must move, and KafkaJS is connected to it, so the old process alone decides what KafkaJS
sees. The controllers could only let it exit without a move, which is a disconnection too. This release therefore has no rolling upgrade from 0.3.0: all nodes stop first.

Homes are active throughout the upgrade from 0.4.0. In one such run of the same script, no idempotent record of 185,724 was lost, and 60 of 263,244 with `acks: 0`.

## The loss at a home's planned exit

The upgrade was not the cause. Restarts of one release lost records too, always whole calls of 12: the exit closed the socket and the forwarder, and so discarded
what was unread, what was not yet forwarded, and what the client wrote before it noticed the close.

**Fix.** The home closes its ports, and then only its own direction of such a connection. It forwards what arrives until the client closes too, or for a second,
and waits up to 5 s for those batches. A client that never reads its socket does not notice, and still loses what it sends just after that second.

| 20 KafkaJS producers with `acks: 0`, six restarts of three brokers, one run each | Lost |
|---|---|
| Before | 48 of 352,992 |
| Now | 0 of 368,592 |
