# Independent test of homes, sequences, clocks and access

A model that wrote none of the code ran local clusters with one controller, one volume service and two to five brokers, at a load average
of up to 124 on 32 cores. The fault, upgrade and access runs used `7de8522a`. The move, clock and repeated pause runs used `38b32266`.
**Only the last section covers `376b8f07`, in which a home assigns producer ids.** Each scenario ran once unless stated.

The clients were Java 4.4, confluent-kafka 2.14.0, kcat, KafkaJS 2.2.4, kafka-python 2.3.0, @platformatic/kafka 2.12.1, Sarama `5e10cf98` and
kafka-go `f64dcf2`. Java and librdkafka also used a `home` listener. In the fault runs, each producer recorded every outcome, and a group consumer of its library
every record. A checker compared both with a final `read_committed` scan: losses, duplicates, order, gaps, reported offsets, skipped records, and partial or aborted transactions.

## What held

| Scenario | Promises | Result |
|---|---|---|
| 16 client variants; a broker that is no home is killed and paused for 6 s; resize from 4 to 5 to 3 | B1, B2, P1, P9, P10, W7 | No violation for idempotent and transactional producers. No consumer skipped a record |
| The same clients; each of three homes is paused for 5 s, and then killed | The same | The same, apart from the stalls below |
| librdkafka through a home with `retries=0`, `acks=0` or idempotence, and kcat that exits after its `acks=0` sends; 12 reassignments of 16 partitions, and a scale-in | B5, W2, G1, W8 | 161,080 records stored once and in order. In 573 commits, no stale position and no decreasing end offset |
| Through a home: six records of 20 MB, 3,000 partitions, a backlog of 300 MB | K12 | All records read once. `kcat -e` took 15 s for the 3,000 partitions |
| kafka-python with TLS and SCRAM through a home: DENY ACLs, a changed password, a re-created topic | S6, S9, S10, P12 | Access ended, and the new topic had only new records. A Fetch that already waits at the DENY still returns records once, on an `owner` listener too |
| Full restarts with all clocks a year ahead, a year behind, and correct | G3, H11, P10 | No record or offset expired early, open transactions timed out, and `status` reported the skew |
| One of two brokers has `log.retention.ms=1000` | K15 | Nothing deleted, and `status` reported it. With the setting on both, the records expired |

## Finds

| Find | Evidence | Control |
|---|---|---|
| [homes-1](../bugs/homes-1-kafkajs-loses-records-before-finish-upgrade.md): KafkaJS loses records in a rolling upgrade | Idempotent: 12 acknowledged records. `acks: 0`: 6,286 | A rolling restart of 0.3.0 lost 6 and 9,302 |
| [homes-2](../bugs/homes-2-kafka-python-producer-stalls-after-broker-pause.md): kafka-python stalls after its broker is paused | 6 of 6 transactional or `retries=0` producers in two runs | 3 of 4 on 0.3.0. None if the paused broker is no home |
| Batches without idempotence, when an owner behind a home is killed or paused | 2 to 12 duplicates for each of four clients that retry; KafkaJS with `acks: 0` lost 46 | Documented at that commit. `376b8f07` addresses it |
| The same when the home itself is paused or killed | 7 to 46 duplicates; `acks: 0` lost 1,224, of which 1,164 around one pause | X9 allows it |

## Seen once, and not explained

- A transactional librdkafka producer without a home needed 60 s for an abort after a pause: two messages timed out in `BeginAbort`.
  It resembles frameworks-5. Six producers through three further pauses did not repeat it, but one of them got a fatal error in an abort ([homes-3](../bugs/homes-3-librdkafka-abort-fatal-after-coordinator-pause.md)).
- `LogAppendTime` records from the period with all clocks a year ahead, and those behind them, outlived a retention of 1 s after the correction.
- The @platformatic/kafka consumer stopped during the rolling upgrade, before homes start, with 8,072 records unread. X24 has such a case. It did not stop in the control run.
- kafka-python with TLS did not finish sending six records of 20 MB within 40 s, at the highest load. librdkafka without TLS needed 1.1 s.

## Not tried

franz-go; quotas through a home (the command that sets them did not start); client certificates and OAUTHBEARER; offsets in transactions; replicated WALs;
a rolling restart with homes; growth of the set of homes; overlapping KafkaJS calls; one wrong clock among correct ones; `confirm-time`.
By reading only: a home holds an `acks=0` batch for the longer of 8 s and its request's timeout, so a full WAL or a long quota delay may drop it silently.

## Producers without idempotence, on `9d1059ba`

Another model that wrote none of the code later tested the sequences that a home assigns. Clusters had four brokers, and only the broker that is no home failed.
No record that a broker had acknowledged was missing or had a wrong offset, and no producer stalled because of a fault.

| Scenario | Result |
|---|---|
| 11 variants of Java, librdkafka, KafkaJS, kafka-python, @platformatic/kafka, Sarama and kafka-go, three of them with `acks=0`; gzip, Snappy, LZ4 and Zstandard. Two kills, two pauses, six reassignments and a scale-in | 213,263 records stored once, in order, and read. The slowest send took 1.5 s |
| `findings/homes/assigned_sequences.py`: librdkafka and kafka-python with only a Write ACL, TLS, SCRAM and `producer.id.expiration.ms=3000`. No fault, two pauses and a kill | Held |
| The same with recompression and `LogAppendTime`, or after 7 or 50 s without a batch | Held. The producers' expiry itself was not observed |
| The same after the topic's re-creation | Held. Records sent around the deletion are not checked: in a first run, kafka-python's retries reordered two of them (X9) |
| The same with an oversized or keyless batch | Held without a fault. With one, [homes-4](../bugs/homes-4-refused-batch-disables-assigned-sequences.md) |

kafka-python 2.3.0 with `acks=0` reported success but stored nothing in most runs, without a fault and on an `owner` listener too:
[homes-5](../bugs/homes-5-kafka-python-does-not-send-with-acks-0.md), a client defect.

Not tried: the limits on producer state, over 1,024 partitions on a connection, quotas, and a failure of the home.
