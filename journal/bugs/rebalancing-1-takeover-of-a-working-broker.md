# rebalancing-1: five seconds of CPU contention fenced a working broker

**State:** fixed.
**Test:** `CongestionReliefTest.keepsTheWalOfAStarvedBrokerWithASevereDelay`

**Found by** a tester of the speed changes, at `6cc51e6c`. No release had it. With 1.5 MB/s on each of four brokers and seven busy loops on one broker's core, librdkafka without idempotence repeated 4 records,
and KafkaJS lost 29 through its home with `acks=0`. The slowest acknowledgement took 2.1 to 2.7 s, against 1.0 s in 0.4.0, which did nothing.

**Cause.** The leader took a broker over as soon as its log's thread waited for a core, whatever its delay. A fenced broker closes its connections with requests unread or unanswered.

**Failed attempt.** A takeover also needed three heartbeats with a delay of 250 ms, the last of 500 ms. On a machine with a load average of 100, the broker was still evacuated after 4.8 s, and KafkaJS lost 53 records.

**Fix.** `SLOW_REQUESTS` never evacuates. A starved broker hands off its busiest partitions in one round, and keeps its WAL and its connections. Steal time no longer retires a congested WAL either.

**Cost.** Each step of a handoff waits for the starved thread. [The decision](../decisions/congestion-relief.md) has the pauses.
