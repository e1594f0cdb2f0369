# Review of the new data path

A model that wrote none of the code read the changes from `45d93780` to `852210d9`: the log, Produce, Fetch, the network threads, RPC,
the WAL, history, the controllers, takeovers, every changed or deleted test, and the documents. It ran unit tests and single simulation classes.
It ran no cluster, no stress test of threads and no node of 0.3.0. It did not read the balancer's planners, `LoadTracker`, `VolumePlanner`,
`LocalityAssignor`, membership, or the tools.

## Bugs

It found no bug that loses an acknowledged record, or that crashes or hangs a broker.

| Find | Evidence | State |
|---|---|---|
| A producer that retried on an idle partition [expired up to 64 s early](../bugs/review-idle-1-retry-counted-as-idle-time.md) | A failing unit test | Fixed |
| A connection whose registration failed kept its permit, and 512 of them would have stopped the acceptor | Reading | Its author fixed it independently |
| `OwnedPartition.updateStatus` announces a version before it stores it in its own field. A Fetch that reads in between can wait for the next change or `maxWaitMs` | Reading only | Open. It delays a response |
| `PooledProducer.recordRefusal` takes an epoch that a later batch has ended as proof that the refused batch is absent. A client without idempotence could get a duplicate | Reading only. No sequence of requests was constructed | Unconfirmed |
| After an exception in a response, the Fetch loop's shared `servedEntries` is not cleared | Reading only. No input that throws was found | Each response now clears it first |

These were read without a find:

| Area | What was checked |
|---|---|
| Native memory | Lengths from requests in `WireReader` and `appendBatches`, the response writer's bounds, rebuilt producer tables, and prefetches of a released segment |
| Publication to readers | Reused slots, versions, and an overrun of the ring of changes |
| The fast append path | Sequences, epochs, duplicates, undo records, a full WAL and a move, against the general path |
| Wake-ups | Steps of a cycle, edge-triggered sockets and deferred reads |
| Recovery and handoff | Packed descriptors and deferred batches are written only at feature level 2 |
| Controllers | Other threads read copies or copy-on-write images. An early election starts with a pre-vote, and a leader serves only after its unconfirmed entries |

The simulation runs on one thread and has no sockets, so it tests neither the ordering of memory accesses nor deferred reads.
It prepared and applied a cluster update in one task, unlike a broker, and now separates the two. With that change, 300 seeds and five test classes pass.
`SimulationTest` was not run to its end. `RatisInternalsTest` has no checksum of `RaftServerImpl`, although the early election calls it by reflection.

## Changed tests

### Restored

| Test | What had changed | Now |
|---|---|---|
| `BalancerTest.separatesHotPartitionsThatTogetherExceedTheMean` | `volume.standby.max.count=2` was added to make its seed pass | Its author fixed the detector. Six seeds pass with the defaults |
| `PartialNetworkFaultTest.keepsAJoiningBrokerWhoseProducerHasFinished` | A reassignment pinned the partition whose owner it asserts | Passes without |
| `FlushUploadTest`, the paced flush | The replacement did not verify the partition's records | Verifies them |
| `DelayedTurnsTest.answersBeforeTheDeadline` | Deleted with its class, without a successor | In `PacedFetchTest`. It fails if `FetchLoop` ignores `maxWaitMs` |

### Weaker, and not restored

Each follows a deliberate change of behavior.

| Test | What is no longer required |
|---|---|
| `EndVoteTest.reportsTheLossOfAnOldAndAnEmptyCopy` | The expected failure of redundancy-4 became tests that assert the loss and its notice. The loss remains |
| `ReportedReplicasTest` | That Java and librdkafka consumers see replicas across zones. `RackOmissionTest` requires that they see no racks |
| `ClockAgreementTest` | Correct timestamps if one of three nodes with default host ids has a fast clock from the start. Its other cases are stricter |
| `FlushUploadTest` | That a recovered WAL uploads without pacing |
| The simulation's `BATCH_COPY` fault | It is injected only on the general append path |

### As strict, or stricter

`StateCapacityTest` (one test for four), `ProduceForwarderTest`, `ColdReadBudgetTest`, `HomeBrokerTest`, `LoadTrackerTest`, `AbandonWalTest`,
`TailTableTest` and the mirror's tests. `FollowerPlannerTest` and `TakeoverTest` follow the larger number of standbys.
`PartialNetworkFaultTest.evacuatesAnUnreachableBrokerThatWasRefilledBetweenTwoWrites` keeps its 9 s, and measures the evacuation from its start.
The other changes adapt signatures or add cases.

## Promises that the documents state more weakly

The ids are those of the [earlier check](changed-tests-0.4.0.md). The rows that left the README's known issues were not retested.

| Before | Now |
|---|---|
| M12, K1: clients see the zone as the rack | Java and librdkafka consumers, and some other requests, get no racks. The default assignor also differs from Kafka's |
| M10: a recoverer that has not committed the end in 3 s is replaced | After 3 s without a read, counted from its receipt of the assignment. The timeout doubles with each replacement |
| M21: a rate that is 8% from the share is corrected | Above 1,000 partitions per broker, small partitions move for their rate only from 20% of the capacity. A plan takes at most 4,096 partitions from a broker |
| K3: a waiting Fetch is answered at once when another request arrives | Under load, the request after a Fetch response can stay in the socket for 250 ms |
| B15: recovery within seconds | A takeover in a saturated cluster with 400,000 partitions took 12.5 and 15.8 s. Storms that include the controllers' leader are not measured |
| B16: a producer's p99 within 20 ms | G1 pauses for 40 to 110 ms with 40,000 partitions |
| W1, W12: no acknowledged write is lost or skipped | Two faulty replicas of three can lose frames, with only a notice in `status` for 7 days. The loss is redundancy-4, which is not new |
| H11, G3: one wrong clock | If the first clocks disagree, data is kept longer and `LogAppendTime` can be ahead. Three or more nodes on one machine must share `host.id` |
| C8: one slow mirror volume delays nothing | With two volumes, both must confirm. A second failure pauses decisions for about 10 s, and then needs the bucket |
| H1, H20: a recovered or retired WAL uploads at once | It is paced at 96 MiB/s |
| Uploads keep up with a writer | A backlog outside the hot cache uploads at about 200 MB/s at most ([uploads-1](../bugs/uploads-1-reread-backlog-slower-than-writer.md)) |
| No limit on compacted partitions | About 60,000 per shard, and 30,000 before `finish-upgrade` |
| K5: the listed clients work through moves | adapters-1, membership-1, J12, homes-2 and homes-3 now count as defects of the clients. Their effects remain |
| A follower reads its WAL every 250 ms | Every 1 to 4 s |
| P5: an idle producer expires after its expiration time | Up to 64 s later on an idle partition. Only the code's comment says so |
