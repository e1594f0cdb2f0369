# Independent test of the client workarounds

## rejoin-1 (unconfirmed): the forced rejoin of J28 makes KafkaJS skip acknowledged records

A default consumer starts at the latest offset of two partitions. A broker that neither leads them nor coordinates the group loses power.
While the handler spends 1 s on a record of partition 0, ten records are acknowledged in partition 1, which has no committed offset.

In one run, all three groups joined again and received none of the ten. Two received a later record of that partition. The third did not within 20 s,
so `rejoin/forced_rejoin_skips_records.py` ended as inconclusive. The run was not repeated. The control and the previous release were not run.

The probable cause is that `KafkaJsRejoinTrigger` forces a join, after which KafkaJS resolves the latest offset again for partitions without a commit.

## Other changes

- J9, one run: four idempotent librdkafka producers stored 3,600 records once and in order through the power loss.
- bucket-6, J10 and J11 were only read. RPC TLS was not tested.

## Untried leads

- rejoin-1 after a plain kill, a drain or a rolling restart.
- J11: each probe closes the RPC connection without a handshake, which may log warnings with TLS.
