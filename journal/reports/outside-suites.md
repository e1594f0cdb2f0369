# What other projects' tests found

**Problem.** Our own tests encode our reading of the protocol. All 31 passed on their first run against a cluster, and
so did Connect, MirrorMaker 2 and the Streams smoke test. librdkafka's suite and the benchmark of commits did not.

| Symptom | Cause | Options | Choice |
|---|---|---|---|
| `0011` counted one invalid record instead of ten | The response named only the first | List all, as Kafka does; or bound the list | Up to 10,000 per request, since a compressed batch could otherwise amplify its size without limit |
| `0030` and `0045`: a failed asynchronous commit, an expired 6 s session | The balancer moved coordinators, which Kafka does only on a failure | Never move them; or move only a surplus | Above 1.5 times an even share, so that they still spread when the fleet grows |
| `0030` under KIP-848: commits were reordered | A concurrent test filled the WAL for 400 ms. We answered `NOT_COORDINATOR`, and librdkafka retried four commits after later ones | Reserve WAL space; or wait | Block the coordinator's thread for at most 1 s per episode, so that a long outage delays no heartbeat |
| `0077` read records that compaction had removed | The hot cache had the originals, and a quiet broker never evicts them | Invalidate after each cleaning, which the owner does not hear of; or read uploaded offsets from objects | The latter, for compacted topics only. Restoring a recent changelog now costs GETs |
| At 5,000 commits/s the coordinator logged a decreasing high watermark | The waiters of one ticket run in any order, and Kafka's runtime keeps the last report | | Report the partition's value, not the batch's |
| `0081` expects three replicas | There are none | Store and echo the lists; or list the failure | Listed. Invented replicas would mislead every tool that plans moves from them |
| `0081` sets a Kerberos config on a broker | Broker configs are read-only | Store and ignore it; or refuse | Refuse |

A wrong guess: `0113` and `0102` looked like faults of ours. Their consumers must join in one generation, which needs
Kafka's default `group.initial.rebalance.delay.ms` of 3000; with 0, `0113` fails on Kafka too. Kafka's classic run used
0, with `0113` repeated at 3000. Tidelog's final runs used 3000. Tidelog's own default is 500.

Review, not a test, found that committed offsets had no bound. They live on the heap and in the WAL's state ring, so one
client could have stopped each owner of its partition in turn. Expiring offsets early would lose positions, so above
`offsets.state.max.bytes` only growth is refused.
