# Five seconds of CPU contention fenced a working broker

**State:** open.
**Expected-to-fail test:** None: it needs a starved process. `CongestionReliefTest.handsOffTheLoadOfAStarvedBrokerBeforeItsDelayRises` covers the part that is fixed

**Found by** a tester of the speed changes, at `6cc51e6c`. No release had it. With 1.5 MB/s on each of four brokers and seven busy loops on one broker's core, librdkafka without idempotence repeated 4 records,
and KafkaJS lost 29 through its home with `acks=0`. The slowest acknowledgement took 2.1 to 2.7 s, against 1.0 s in 0.4.0, which did nothing.

**Cause.** The leader took a broker over as soon as its log's thread waited for a core, whatever its delay. A fenced broker closes its connections with requests unread or unanswered.

**Tried.** That wait alone sheds load by handoffs. A takeover also needs three heartbeats with a delay of 250 ms, the last of 500 ms. It then has the effects of a crash on such producers, as any evacuation has.
[The decision](../decisions/congestion-relief.md) has the cost in pause.

**What remains.** On a machine with a load average of 100, `starved-broker-drops-connections.py` of the bug reports still evacuated the broker after 4.8 s, and KafkaJS lost 53 records with `acks=0` (one run).
The untried fix is that a broker evacuated for `SLOW_REQUESTS` forwards and answers what it has before it closes its connections.
