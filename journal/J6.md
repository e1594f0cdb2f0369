# J6: a librdkafka 2.14 consumer never returned after a kill

**Found by** the [aged fault test](aged-fault-test.md), once and without a stack. Its last commit took effect, so the thread was probably in `rd_kafka_commit`.

**The cause is unknown.** In 2.14.1, that call waits without a timeout for the library's main thread. A commit that waits for a coordinator expires after
`session.timeout.ms`, and its handler drops the reply only at the client's destruction. It does not use the coordinator cache of [J5](J5.md).

**Not reproduced.** One run of `findings/limits/librdkafka_departures.py` took 20 consumers with synchronous commits through 13 kills, 6 freezes that ended in a kill,
and 6 scale-ins from five brokers to two. Each committed again within 2.2 s after the brokers had ended.

**Reproduced** afterwards in 1 of the [7 aged runs](J39.md), with seed 62 at `61bef2ec`. The stack confirms a synchronous `rd_kafka_commit`. The thread's last log entry,
8 minutes before the end, was a refused connection to its coordinator. The run noticed it only at the end, because the group's other member counts as progress.
Two runs with `debug=cgrp,broker` did not show it.
