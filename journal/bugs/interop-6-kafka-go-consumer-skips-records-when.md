# interop-6: a kafka-go consumer skips records when its coordinator moves

**State:** open. Fixed for moves, resizes and the failures of other brokers than the home.
**Test:** That of adapters-1; its own script needs Go

A consumer with a [home](../decisions/home-brokers.md) sees no move of its coordinator. It still rejoins when its home exits, as it does after any disconnect. kafka-go was not run on Kafka. The rest of this page describes 0.3.0.

**Found by** the independent test of clients and connectors. With `StartOffset: kafka.LastOffset`, it skipped 27 to 44 of 59 first records of partitions.
This is [adapters-1](adapters-1-kafkajs-sarama-consumers-skip-first-records.md) in another client.

**Cause,** in kafka-go's `consumergroup.go` and `reader.go`:

- `heartbeatLoop` ends the generation after any error, whatever its code, and after a disconnect.
- Each generation takes its offsets only from OffsetFetch. `fetchOffsets` replaces a missing one with `StartOffset`, and `subscribe` starts new partition readers there.
- The next join waits for the former readers, whose Fetch lasts up to `MaxWait` (10 s), and what they then receive is discarded.
  This sets the length of the gap: with a `MaxWait` of 500 ms, the script skipped 3 records instead of 44.

**Why no response helps.** No change of the broker was built.

| Response | Obstacle |
|---|---|
| Any error, or a closed connection | Ends the generation |
| Success from the former coordinator | A generation keeps its one connection, and a failed commit does not end it. The member would never commit again, and would keep reading after the new coordinator has expired it |
| A shorter wait for kafka-go's Fetch | Only shortens the gap, and multiplies the idle requests, of which it sends one per partition |
| The earlier position in OffsetFetch or ListOffsets | As in [adapters-1](adapters-1-kafkajs-sarama-consumers-skip-first-records.md): the coordinator knows neither that position nor `StartOffset`, and ListOffsets names no group |

Forwarding the group's requests to the new coordinator would cover a move, but not a kill, a drained broker's exit or another member's join.

**To avoid it,** keep the default `StartOffset: kafka.FirstOffset`, or commit a start offset for each partition.

**Test.** `findings/interop/latest-consumers-skip-records.py` needs Go, which CI lacks. The expected-to-fail test of adapters-1 shows the same defect in KafkaJS.
