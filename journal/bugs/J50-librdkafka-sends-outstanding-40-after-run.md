# J50: librdkafka had sends outstanding 40 s after a run with 120 brokers

**State:** open. Not reproduced: see [J39](J39-scan-compacted-topic-lacked-key.md) and [J50](J50-librdkafka-sends-outstanding-40-after-run.md).
**Expected-to-fail test:** None: a speed figure, or not reproduced

**Found by** the [fleet scenario](../runs/fleet-scenario.md), once, on a machine with a load of 65.

**The cause is unknown.** In 2.14.1, the removal of a broker releases its partitions (`rd_kafka_broker_fail`), and a partition without a usable leader is queried
again (`rd_kafka_toppar_needs_query`). A request that an overloaded broker does not answer waits for `socket.timeout.ms`, by default 60 s, which could explain it without a defect.

**Not reproduced.** One run of `findings/limits/librdkafka_departures.py` took 20 idempotent producers of 24 partitions through 6 scale-ins from five brokers to two, 13 kills
and 6 freezes. Each had all sends acknowledged within 2.2 s after the brokers had ended. The run with 120 brokers was not repeated.
