# J6: a librdkafka 2.14 consumer never returned after a kill

**Found by** the [aged fault test](aged-fault-test.md), once and without a stack. Its last commit took effect, so the thread was probably in `rd_kafka_commit`.

**The cause is unknown.** In 2.14.1, that call waits without a timeout for the library's main thread. A commit that waits for a coordinator expires after
`session.timeout.ms`, and its handler drops the reply only at the client's destruction. It does not use the coordinator cache of [J5](J5.md).

**Not reproduced.** One run of `findings/limits/librdkafka_departures.py` took 20 consumers with synchronous commits through 13 kills, 6 freezes that ended in a kill,
and 6 scale-ins from five brokers to two. Each committed again within 2.2 s after the brokers had ended.
