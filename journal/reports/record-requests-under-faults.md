# Findings of `record` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## record-2: healthy brokers cut a Java producer off from the cluster for good when any host loses power

- **Kind:** crash or hang.
- **Promise:** M14, M15 and W10. X28 allows "30 to 60 s", and only to a producer that bootstraps at the failed broker.
- **Trigger:** default settings in the cluster and in Java 4.4. A long-running producer's `bootstrap.servers` no longer answers: here
  that broker was drained in a scale-in, which the producer survives. Later another broker, which the producer does not use, loses
  power. By reading, an evacuation has the same effect, and so does the loss of the only bootstrap broker itself.
- **Expected:** no effect, as the producer's only partition is on a healthy broker to which it is connected.
- **Got:** that healthy broker answers `REBOOTSTRAP_REQUIRED`. The producer drops its metadata and its working connections, and never sends
  again: 0 successful sends in 150 s, `send()` blocks for 60 s, and queued records expire. The end of the fault cannot help it.
- **Repeated:** 2 of 2 runs. docs/internals/failover.md recommends a load balancer as the bootstrap address, but states only a wait of 30 s without one.
- **Control:** with a kill instead of the power loss, no send fails.
- **Cause:** `broker/.../KafkaListener.java:201` marks every connection, `network/ClientState.java:154` arms every Java connection that has not
  fetched, and `discovery/MetadataHandler.java:177` sends the error, whether or not the client uses the failed broker.
- **Fix:** send the error only to a client that is known to have a working bootstrap address, such as when `kafka.bootstrap.port` is set or
  behind an explicit setting. A Metadata response without the failed broker is enough for the others.
- **Script:** `record/rebootstrap-strands-producer`.

## record-5: `REBOOTSTRAP_REQUIRED` stops a Java Admin client's metadata updates for good

- **Kind:** crash or hang.
- **Promise:** W10 and K1. docs/internals/failover.md names this client setting for producers, with a delay of 30 s.
- **Trigger:** a default cluster, and a Java 4.4 Admin client with `metadata.recovery.strategy=none` (not the default since 4.0). A broker's host
  is without power for 5 s, and the client refreshes its metadata meanwhile. Any later change of the brokers, here a drain, exposes it.
- **Expected:** calls succeed within 90 s of the fault's end.
- **Got:** every call that needs the controller id fails with `Timed out waiting for a node assignment`; none succeeded in 125 s.
- **Repeated:** 2 of 2 runs with the drain. Without it, the stale metadata still worked.
- **Control:** after a kill instead of the power loss, all calls succeeded.
- **Cause:** `broker/.../network/ClientState.java:154` arms the error, which is meant for producers, on Admin connections too. Kafka's Admin
  client discards that response and stays in `UPDATE_PENDING` until a rebootstrap, which this setting forbids. Apache Kafka never sends the error.
- **Fix:** arm it only on connections that have produced.
- **Script:** `record/rebootstrap-hangs-admin`.

## record-9: a transaction marker counts as client traffic, so a broker that no client can reach gets its full share back

- **Kind:** crash or hang.
- **Promise:** M15 (clients resume while one broker is cut from them), M26 and M28. X32 allows only 13% of its share for about 10 s.
- **Trigger:** default settings. No client can reach one broker, which is evacuated. 10 s later its trial gives it a partition on which a
  transaction is open, and the coordinator writes the marker there. By reading, any append by a coordinator on that broker does the same.
- **Expected:** the trial fails within about 10 s, and the broker is evacuated again.
- **Got:** its weight rose through 13, 26 and 52 to 100%, and it was never evacuated again. After 95 s it owned 48 of 96 partitions,
  none of which had acknowledged a write for 45 s.
- **Repeated:** 2 of 3 runs, and a recorded run with Java clients. The third could not tell, because no evacuation came within 50 s.
- **Control:** without the transactional producer, the weights were 0, 13, 0, 13, 0, 13, and no trial lasted over 8 s.
- **Cause:** `controller/.../supervisor/DegradationDetector.java:268-270` marks a WAL as reached, for good, if its reported load is above 0. That load
  includes appends that arrive from peers (`log/.../OwnedPartition.java:105`). The other rule needs open client connections, and there are none.
- **Fix:** count only requests that arrive on client connections.
- **Script:** `record/unreachable-broker-refilled` (needs `$PYTHON` and kcat).

## record-10: the last active broker halts on SIGTERM, because its transaction coordinator appends to the closed WAL

- **Kind:** crash or hang. Minor: the process was stopping anyway, and the recorded run lost nothing.
- **Promise:** W10 (no node crashes) and M19.
- **Trigger:** default settings. The last active broker gets SIGTERM, and a transaction times out or a waiting request continues during its stop.
- **Expected:** exit code 0.
- **Got:** `Halting after an unexpected error`, `IllegalReferenceCountException` in `WalAppender.appendBatch`, and exit code 70.
- **Repeated:** 2 of 2 runs (2 of 3 signals), and once in a recorded run.
- **Control:** with no timeout due, three stops exited with 0.
- **Cause:** `log/.../BrokerLog.java:182` releases the WAL's buffers but does not call `applyEffects`, so the partitions stay `ACTIVE`, while the
  timers of `TransactionShard` still run on that thread (`broker/.../BrokerNode.java:246`).
- **Fix:** close the owned partitions in `BrokerLog.close`.
- **Script:** `record/shutdown-halts`.

## record-11: a broker that is cut off from all clients between two requests is not evacuated

- **Kind:** crash or hang. Found while rerunning record-9's script, which stopped at this in 3 of 4 runs.
- **Promise:** M26. The documented limit covers only a minority of the client hosts.
- **Trigger:** default settings. All packets between one broker and its clients are dropped while the broker has no response in flight.
- **Expected:** an evacuation within seconds. **Got:** none, and its 32 of 96 partitions acknowledged nothing for the 90 s observed.
- **Repeated:** 3 of 3 runs.
- **Control:** with only the broker's packets dropped, all partitions were writable after 4 s (2 of 2).
- **Cause, by reading:** `broker/.../membership/ClientPathSampler.java:52-53` sees a dead path only through retransmissions, which need
  unacknowledged data. `DegradationDetector.java:268-273` looks for missing traffic only until a WAL's first request.
- **Fix:** probe a connection that has gone silent, for example with TCP keepalive. Silence alone is no evidence (fleet-13).
- **Script:** `record/cut-between-requests` (needs `$PYTHON`).
