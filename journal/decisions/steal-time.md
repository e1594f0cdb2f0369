# Shed load by steal time, and grow ahead of a steady rise

**Problem.** In [the second full run](../runs/whole-day-0.4.0.md), [slow machines paused stock clients](../bugs/machines-4-slow-machines-pause-writes.md) for up to 18.5 s.
That run's rise took 250 s instead of 140 s, and brokers still had their load about 35 s after the traffic needed them.

## What the logs show

- On the brokers with the highest mean latency, two thirds or more of it was the `volume` stage, and the rest mostly `log_wait` behind it.
  Their machines' packet rates fell from 12,000 to 3,000 a second as steal time rose to 2.3 of 5 cores, while the process used about one core.
- Steal time came first. Broker 31 had over 0.7 cores from second 176, and was halved at 193. Broker 25 had 2 cores for over 20 s before it was halved at 714.
  Broker 91 is a counterexample: it was halved at 0.6 cores, 3 s before its steal time rose.
- Brokers at a quarter of their share still stalled at 2 cores. A limit in proportion to the remaining CPU time, 60%, would not have sufficed.

## Why librdkafka waits so much longer

My first guess was unfair admission in the broker. One broker with a volume latency of 257 ms and almost no load disproves it, since it has no queue.
Each of two producers sent 0.75 records a second to each partition, as in the scenario. These are single runs of 40 s at `d57fd0fe`, with librdkafka 2.0.2.

| Partitions on the broker | Slowest acknowledgement: Java | librdkafka | Longest pause: Java | librdkafka |
|---|---|---|---|---|
| 11, as at the peak | 0.46 s | 0.49 s | 0.46 s | 0.43 s |
| 44, as at the trough | 0.54 s | 8.3 s | 0.54 s | 4.1 s |

```sh
tidelog up --brokers 1 --set wal.replicas=1 --set volume.latency.us=300000 --set wal.stall.timeout.ms=10000
tidelog bench --client librdkafka --record-rate 66 --topics 1 --partitions 44 --producers 2 --groups 1 --consumers 1 --assign --warmup 8 --duration 40
```

An idempotent librdkafka producer has five requests in flight on a connection, each for one partition. Once more than five partitions become ready in one latency, they wait in the client.
`rd_kafka_broker_produce_toppars` advances its starting partition on every iteration, whether or not it sent, so some partitions wait for many turns. Only a lower latency or fewer partitions on the slow broker help.

## Options for slow machines

| Option | Result |
|---|---|
| Fair admission between connections | Not built. Blocked connections already take turns. The WAL is written in order, so an admitted request still waits for the whole window |
| Bound the WAL's window by delay | Not built. It would help on a saturated link. But a volume whose latency rises by itself looks the same until a probe, and a smaller window would then cut its throughput |
| Go to 13% at the first stall report | Not built. The first report comes when writes already take 1.5 s |
| **Limit the weight by steal time** | Chosen. The weight halves at 14% of the cores above the fleet's median, and again for each further 8%, down to 4%. The [fleet's limit](bounded-shedding.md) of a fifth applies |

In [the third run](../bugs/machines-4-slow-machines-pause-writes.md#the-third-run), the longest pause from a slow machine fell from 6.7 to 3.3 s for Java, and from 18.5 to 7.3 s for librdkafka. The forecast
was in the same run. The cost is moves: 5,700 in the first trough instead of 300.

The thresholds come from the second run's machines. A host that throttles a container, or a slow machine without a hypervisor, reports no steal time, and is still found by its latency.

## Growth

`GrowingFleetTest.keepsUpWithAnExponentialRiseAlthoughBrokersStartSlowly` with `-Dgrowth.scale=3` has the scenario's rise from 0.6 to 3 GB/s, and brokers that need 21 s until they have a WAL.
Links saturate at 45 MB/s. Every tenth saturates at half of that, and has 20% of steal time. One seed ran for each row.

| Version | Highest mean rate of a serving broker | Seconds with a saturated broker | Moves |
|---|---|---|---|
| Before | 42 MB/s | 93 | 78,700 |
| Steal time alone | 35 MB/s | 22 | 99,600 |
| Forecast alone | 30 MB/s | 42 | 81,700 |
| **Both** | 30 MB/s | 0 | 73,400 |
| Both, with corrections instead of full plans after a join or a changed weight | 29 MB/s | 0 | 73,200 |

The forecast extrapolates by 40 s if each of the last three intervals of 3 s rose by 1 to 10%. A step rises in only one or two of them, so it causes no overshoot, which was
the objection to a [trend term](balancing-under-saturation.md). A rise that ends suddenly leaves up to twice the brokers until the count falls again.

Two ideas did not stay:

- A steady series of registrations postpones the fill of new brokers. A limit of 4 s on that delay changed nothing with the forecast, and cost 11,000 moves without it.
  It was part of the third full run, and I removed it afterwards.
- Planning for the desired count is not built. A new broker would take only its final share, so the old ones would keep the rest and stay overloaded. Even load at every size needs
  about ln 4 moves for each partition, or 52,000, so at most 30% of the moves are avoidable.
