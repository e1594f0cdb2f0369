# Java consumers get no leader epochs

## Problem

[link-1](../bugs/link-1-java-consumer-closed-during-move-repeats-records.md) was seen once, in a migration, and its cause was a guess. The source of the 4.4 client confirms it.
`TopicPartitionState.validatePosition` suspends a position if both its last batch and the new leader have an epoch, and `allConsumed` skips suspended positions.
Tidelog moves partitions all day, and applications tend to scale at the same time as brokers, so the two events coincide far more often than on Kafka.

To reproduce it, one producer wrote about 900 records a second to 24 partitions on three brokers, and one partition changed its leader every 100 ms. Twenty consumers of one group ran one
after another, each for 1.2 s with automatic commits and 20 ms of work after each poll. On Kafka 4.4, a change was a reordering of three replicas and a preferred election.
Each row is one run, on a machine with a load average of 40 to 80, so the latencies show only that nothing became much slower.

| Server | Group protocol | Leader changes | Successors that repeated records, of 19 | Repeated | End to end p99, ms |
|---|---|---|---|---|---|
| Kafka | classic | 0 | 0 | 0 | 217 |
| Kafka | classic | 177 | 8 | 358 | 816 |
| Kafka | consumer | 187 | 8 | 367 | 843 |
| Tidelog before | classic | 0 | 0 | 0 | 90 |
| Tidelog before | classic | 221 | 3 | 109 | 165 |
| Tidelog before | classic, no work | 211 | 3 | 88 | 112 |
| Tidelog before | consumer | 233 | 3 | 117 | 124 |
| Tidelog after | classic | 0 | 0 | 0 | 90 |
| Tidelog after | classic | 229 | 0 | 0 | 152 |
| Tidelog after | classic, no work | 222 | 0 | 0 | 66 |
| Tidelog after | consumer | 242 | 0 | 0 | 147 |

## Options

Only the last was built. The others fail by the client's source.

| Option | Result |
|---|---|
| Tell users to commit explicit offsets | The benchmark did so at first. It fixes no stock application |
| Answer the validation faster | The classic consumer sends and processes it only inside `poll`, so the gap spans the application's work however fast the broker is |
| Advertise only version 2 of OffsetForLeaderEpoch | The client then skips validation, but only with brokers to which it has connected, so not in a scale-out. It also ends the detection of a re-created topic |
| Serve batches without an epoch | It keeps the leader hints, but a position then cannot tell its topic from a later one of that name, and skips records |
| Omit the epoch from Metadata, and the hint from Fetch | Chosen. Positions keep their batches' epochs, so validation resumes as soon as Metadata has an epoch again |

Metadata must never alternate, since an epoch that reappears suspends every partition. A consumer may send Metadata on a connection that has carried nothing else,
so a Java client counts as a consumer unless its client id or a Produce request says otherwise. Producers keep the epochs, because a new one ends their retry backoff.

## Costs

- Without a hint, a consumer learns of a move from Metadata, which it refreshes at most every 100 ms. It saves the validation's round trip in return.
- It cannot recognize Metadata from a broker with an older view. It then gets `NOT_LEADER_OR_FOLLOWER`, and refreshes again.
- A running consumer that has read a source's records from after an unforced promotion, and is then redirected, keeps its offset. The link raises an alert for such records.
