# Findings of `clients` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## clients-3: a Java consumer that polls on a schedule never bootstraps

- **Kind:** crash or hang. **Promises:** K1, K5, L7 (a connection is closed after 10 idle minutes).
- **Trigger:** default settings, and no fault. A Java 4.4 consumer uses the address that `tidelog up` prints (`kafka.bootstrap.port`,
  which docs/internals/failover.md also recommends behind a load balancer), and calls `poll(Duration.ZERO)` every 2.5 s.
- **Expected:** as on Kafka, the tenth poll returns the record.
- **Got:** no record and no exception. Every second poll opens a new connection.
  With `poll(10 ms)` every 5 s, the consumer needed 11 polls; with 100 ms, 4.
- **Repeats:** 2 of 2 (30 and 40 polls). **Control** (a broker's advertised port): the tenth poll, in 2 of 2.
- **Cause:** `network/ClientState.java:131-133` and `network/Connection.java:266-270` close a Java client's connection on that port
  after 1 to 2 s without a request, even between ApiVersions and the first Metadata. The classic consumer does one step of I/O per
  non-blocking poll, so it always finds the connection closed before it can send Metadata.
- **Suggested fix:** start the short idle timeout only after the connection has answered a Metadata request and, for a consumer,
  FindCoordinator. Simpler: close only if no request arrives for 30 s.
- **Script:** `clients/scheduled-poll`.

## clients-5: `REBOOTSTRAP_REQUIRED` permanently stops an Admin client's metadata refresh

- **Kind:** crash or hang. **Promises:** W10, K5.
- **Trigger:** a Java 4.4 Admin client has `metadata.recovery.strategy=none`, which is **not the default**; docs/internals/failover.md names it and says that a producer
  with it waits only for its request timeout. One broker and its watchdog stop for 5 s. Later a fourth broker joins and gets a partition.
- **Expected:** `listOffsets()` succeeds after the fault.
- **Got:** every call ends with "Timed out waiting for a node assignment", for the 100 s observed. A new client succeeds at once.
- **Repeats:** 2 of 2. **Control** (no freeze): the first call succeeds. So it does after the freeze with the default strategy (`RECOVERY_STRATEGY=rebootstrap`).
- **Cause:** `network/ClientState.java:154` marks every Java connection that has not fetched, so `discovery/MetadataHandler.java:177`
  also sends the error to Admin clients. `AdminMetadataManager` then stays in `UPDATE_PENDING`, which only a rebootstrap ends.
- **Suggested fix:** send it only on connections that have sent Produce.
- **Script:** `clients/admin-after-freeze`.

## clients-6: a scale-in blocks `listOffsets()` of Java 4.0 to 4.3 for 60 s

- **Kind:** crash or hang. **Promises:** B5, K5 (docs/reference/compatibility.md:18: no settings from 4.0).
- **Trigger:** default settings. An Admin client has listed a topic's offsets, and `tidelog scale 3` then removes the fourth broker.
- **Expected:** the next call succeeds within 5 s.
- **Got:** it fails after 60 s with "Timed out waiting for a node assignment". The call after it succeeds.
- **Repeats:** 4 of 4 (4.0.0, 4.1.1, and 4.3.0 twice). 3.9.1 and 4.4.0 pass. **Control** (no scale-in): 29 ms. Not run on Kafka.
- **Cause:** a client defect, KAFKA-20673: a cached leader that has left Metadata is not looked up again. By that report it also affects
  `deleteRecords()`, and occurs on Kafka when a broker is removed, which here is routine (`protocol/ClusterNodes.java:31-36`).
- **Suggested fix:** list it under "Choosing a client". Untested: keep a departed broker in Metadata's broker list for some minutes, since a refused
  connection makes the client repeat the lookup.
- **Script:** `clients/admin-after-scale-in`.

## clients-8: kafka-python hangs in `send_offsets_to_transaction()` after its coordinator moves

- **Kind:** crash or hang. **Promises:** K5 (docs/reference/compatibility.md:23), B5, W10.
- **Trigger:** default settings. kafka-python 2.3.0 commits offsets in transactions, and the group's coordinator moves.
- **Expected:** the next transaction commits, or fails.
- **Got:** the call did not return in 100 s; it has no timeout.
- **Repeats:** 3 of 3. After a broker kill, 4 of 6 producers hung. **Control** (no move): it commits. **Kafka** hangs too after a reassignment.
- **Cause:** two client defects. Any error in a TxnOffsetCommit response raises `AttributeError` (`transaction_manager.py:956`). If the
  coordinator refuses the connection, the request is dropped (`sender.py:326-336`). Tidelog moves coordinators in every drain.
- **Suggested fix:** list its transactions among the unsafe clients. aiokafka 0.10.0 passed the same workload.
- **Script:** `clients/kafka-python-offsets`.

## clients-9: `kafka-transactions.sh find-hanging --broker-id` fails on a healthy cluster

- **Kind:** other broken promise. **Promise:** K1.
- **Trigger:** default settings, and a topic with a replication factor of 3.
- **Expected:** an empty table, as on Kafka.
- **Got:** "Failed to describe producers for 6 partitions", and a nonzero exit code. `--topic` without `--broker-id` works.
- **Repeats:** 3 of 3. **Control** (replication factor 1): it succeeds. **Kafka:** it succeeds in 2 of 2.
- **Cause:** the tool asks the broker about every partition that lists it as a replica (`protocol/ReportedReplicas.java:39-64`). Kafka's
  followers answer DescribeProducers; `transaction/TransactionAdminHandlers.java:211` answers `NOT_LEADER_OR_FOLLOWER`.
- **Suggested fix:** forward DescribeProducers to the owner. An empty success would be wrong for a client with a stale leader.
- **Script:** `clients/find-hanging`.
