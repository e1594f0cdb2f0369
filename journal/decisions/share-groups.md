# Share groups

**Problem.** Share groups (KIP-932) need per-record state that survives daily moves. Kafka keeps it in a third internal topic, as snapshots and
deltas under one key, whereas our log keeps only each key's latest record.

## Where the state is stored

| Option | Assessment |
|---|---|
| Kafka's share coordinator on a third internal topic | Needs a new internal topic in stored commands, placement and budgets, and snapshots only. Deleting or resetting a group spans two coordinators and is not atomic. Not built |
| In the data partition's own state, moved by the handoff | No RPC, and the WAL's fence applies by itself. But it runs on the log thread and changes the WAL's formats. Not built |
| One record for each group and partition, in the group's offsets partition | Chosen. Initialization, reset and deletion are one write with Kafka's own record, and the groups' budgets apply. It costs an RPC for each batch of acknowledgements |

An owner *claims* a state: the coordinator returns it with a new random id, and accepts only writes with that id and a higher sequence. The first idea was
an id that the owner chooses, which makes a claim idempotent. A delayed copy of such a claim could revive a delayed write, and so undo later acknowledgements.
The coordinator also compares the leader epoch with its view, so that a former owner is refused before its successor claims, and cannot take the claim away.

Initializing in the heartbeat's own write also removes a trap. Kafka repeats an interrupted initialization after 30 s, treats the topic as known, and
starts at offset 0. A coordinator's move would have done that (from reading).

## The state machine

Kafka's `SharePartition` has 3,656 lines, lives in its core jar, and writes deltas. `DeliveryWindow` is a map of runs of about 250 lines, compared with a
state for each offset by a seeded test. It counts failed deliveries instead of started ones, so a move needs no correction of the count. The broker skips markers
itself. The start offset is stored before the first delivery, or a move would choose a later "latest" offset.

Wrong guesses, all found by tests:

- Halving the remaining run of a failing set gave ever smaller redeliveries. Kafka halves the first delivery's size, and its tests check the exact counts.
- Reading the last batch of a fetch separately cut an isolated redelivery at the first read's end.
- Keeping a deleted topic's state for `undelete` made Kafka rebalance at each heartbeat, because it matches initialized topics by name (found by reading, then tested).

## CPU

`bench/share-consumers.sh`, in CPU microseconds of the brokers for each record. The first version passed each fetch through a handler thread, a share
thread and the executor for large responses, with two timers on a further thread. On a machine at a load of 100 to 180, with 100-byte records, it took 1.70 and 1.82
against Kafka's 2.48 and 2.71. Apart from the compiler, the profile had: network and log 29%, coordinator 18%, share thread 17%, large responses 14%, handler 13%, timers 5%.
A request now takes a lock on its handler's thread, and the response is encoded where its records are acquired. The two changes were not measured separately.

The final run had four setups side by side on an idle 32-core machine, with at most 0.2 s of steal in a round. Each row starts with two warm-up rounds. A timeout ended two setups early.

| Setup | Tidelog | Kafka | Records/s of the last round |
|---|---|---|---|
| 1 broker, 1 KiB, cached | 2.50, 1.58; 1.17, 1.34, 1.13, 1.15 | 4.97, 3.11; 2.06, 2.03, 2.03, 2.05 | 482,000 and 579,000 |
| 3 brokers, 100 B, cached; Kafka with 3 replicas | 2.32, 1.34; 1.19 | 7.04, 3.92; 3.18 | 789,000 and 942,000 |
| 1 broker, 100 B, cached | 1.13, 0.62; 0.55, 0.54, 0.55 | 2.22, 1.21; 1.08, 1.11 | 726,000 and 1,185,000 |
| 1 broker, 1 KiB, 7 GB with a cache of 1 GiB | 4.72, 2.55; 2.24, 2.23, 2.08, 2.04 | 5.51, 2.44; 1.99, 2.19, 2.13, 2.50 | 462,000 and 575,000 |

The target was half of Kafka's CPU. The ratios are 0.56, 0.37, 0.50 and about 1. With all processes they are 0.67, 0.42, 0.61 and 1.3. Kafka was still getting faster in
the second setup. Not tried: sending cached batches without their one copy, which Fetch does. A consumer's next fetch waits for its durable acknowledgement, which bounds its rate.

## Kafka's own tests

The 101 cases of Kafka 4.4.0's `ShareConsumerTest` and its `Delivery`, `Renew`, `Callback` and `Lag` classes ran against Tidelog through an adapter. It empties the checks
of `__share_group_state`, of the metadata cache and of broker metrics, and points three coordinator tests at the offsets topic. The dead-letter and rack-aware classes were not run.
93 passed at once. Five more passed when repeated: three after the first two fixes above, and two after the adapter's change. The others differ on purpose:

| Case | Reason |
|---|---|
| `testAlterReadCommittedToReadUncommittedIsolationLevelWithReleaseAck` and `WithRejectAck` | They wait until the client acknowledges a marker's offset |
| `testDescribeShareGroupOffsetsForEmptySharePartition` | It expects no start offset before the first acknowledgement |
