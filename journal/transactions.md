# Transaction coordinator

**Problem.** Kafka's coordinator is Scala and tied to its replica manager, so it cannot be embedded as the group
coordinator is. Ours must also stay correct while partitions move far more often than in Kafka.

These choices come from reading Kafka 4.4.0's source. Their total is timed in [transaction-latency.md](transaction-latency.md).

| Question | Options | Choice |
|---|---|---|
| A request arrives while markers are in flight | Answer `CONCURRENT_TRANSACTIONS`, as Kafka does; or wait in the broker | Wait up to 1 s, since the error costs a backoff in every back-to-back transaction |
| When state changes in memory | After the write is durable, refusing concurrent requests; or at the append | At the append. Every answer and marker waits for a WAL ticket, which also proves ownership |
| A marker is delayed or repeated | Compare coordinator epochs, as Kafka does; or number the transactions | Number them in the marker's coordinator epoch field. Before KIP-890 the producer epoch does not change, so a repeated marker from the same coordinator could end the next transaction |
| Record format | Kafka's `TransactionLogValue`; or our own | Our own. Kafka's lacks the previous epoch, which a retry after failover needs, and the marker number. Cost: Kafka's formatter cannot print the topic |
| Too many transactional ids | Refuse new ones; or expire idle ones early | Expire the least recently updated above `transaction.state.max.bytes` |
