# Capacity, and the controller's own overreactions

## Problem

Four pieces of code chose a partition's broker, and none knew a limit. Nine topics of 100,000 partitions made three brokers run
out of memory, again after each restart. Several reactions of the controller also turned small events into large ones.

## Capacity

| Option | Outcome |
|---|---|
| Enforce `autoscale.broker.partitions` (4,000) | Rejected: it is a target, and 40,000 partitions on three brokers work |
| Brokers refuse handoffs when their heap is full | Rejected: topic creation has no handoff, and a recoverer is full before it hands anything off |
| Each broker registers a count from its heap, and the state machine enforces it | Chosen. A stale or concurrent plan cannot exceed it, and a registration without a count replays as before |

The count allows 4 KiB per partition. With 400,000 idle partitions and one surviving broker with 1 GiB of heap, that broker owned
212,992 partitions, held 187,009 more as a recoverer, and had 453 MB of live objects. Partitions with traffic were not measured.

The first rule put the coordinators' partitions first in each takeover. With two failed brokers, the first WAL would then fill
the survivor before the second was recovered, so those 100 partitions are exempt from the limit instead.

With 2 GiB of heap, three brokers accept 900,000 partitions. The takeover of 300,000 then overflowed each broker's change log of
30,000 entries, so every update carried all partitions, transfers timed out, and the first recoverer was replaced. The logs now
share 1.2 million entries, and a recovery's timeout grows with its WAL. The next run had no aborted attempt, but still moved only
about 100,000 partitions in its first 25 s on a busy machine: the target summed over all its tails for each transfer of 256.

## Overreactions

| Event | Before | Options | Chosen |
|---|---|---|---|
| The controllers reach no broker for 11 s | All 120 were fenced, and three got 13,320 partitions each | A rate limit on fences only delays the storm, since a takeover takes under a second. Fencing brokers whose connections closed fails too, because keepalives close them in a cut | No fence by timeout while most brokers are silent, and a further timeout after that, since they reconnect at different times. A failed probe still fences at once |
| A replay of 75 MB | 368 to 1,489 moves after its end | A longer delay does not suffice: by calculation, the 10 s average needs 50 s to fall below the threshold | The unsmoothed reports must confirm the deviation for 25 s |
| A rolling restart | One broker got every partition in three of five runs | Telling each broker its standbys needs a new part of the update | A broker gets its WAL only once the volume has a standby. That also removed the balancer's own rule for such WALs |
| An outage of the object store | The autoscaler went to its minimum | The offered load cannot be measured behind backpressure | The count holds during any fault, and otherwise falls by a quarter per minute |

Two client problems came from the same frequent changes. Each was run on a local cluster before and after the change.

| Client | Before | Options | After |
|---|---|---|---|
| 50 kafka-go writers, three kills | 0, 2 and 13 failed sends | Naming a live broker as an interim leader could trigger KafkaJS's loss of records. The Metadata response waits for the takeover instead | No failed send |
| 30 idle Java 2.8.2 producers whose three brokers are replaced | All 30 failed | Keeping a drained broker for `metadata.max.age.ms` would add 5 minutes to each drain. Closing its connections makes the clients refresh at once, so 3 s suffice | None failed |

One attempt made things worse. A correction that stops once the outliers are near their share leaves the other brokers less
even than a full plan does. Beside a hot partition, which is a permanent imbalance, noise then moved a partition of 6% of a
broker's load eight times in ten simulated minutes. A correction now needs a margin of the partition's own size, up to 6%, and
that test has no such move.

## On real processes

| Event | Result |
|---|---|
| The object store is down for 180 s, and producers wait for 148 s | The desired count stayed at 4. It rose to 6 during the catch-up |
| A reassignment between two brokers that cannot reach each other | Another broker drained in 0.23 s, returned and was refilled. The reassignment completed after the cut |
| Three replays of 75 MB, each followed by 50 s without traffic | No move |
| `restart broker --all` on three brokers, ten times | No broker ever had more than 525 of 1,050 partitions |
| 90 idle Java producers (2.8.2, 3.4.1 and 3.9.1) whose brokers are replaced | None failed |

With 1,000 simulated brokers and 400,000 partitions, one fence sends 151 KB of updates and takes 6 ms of CPU, against 79 MB and 356 ms.
