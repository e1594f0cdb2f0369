# Independent test of clients, connectors and recorded histories

The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state.


## connectors-1: one share group's config halts every broker

**Promises:** L1, L2, W10.

**Trigger:** no fault. A client sets `share.auto.offset.reset=by_duration:PT9223372036854775807S` (or `P999999999999D`) on its own group, which is accepted, and one stock share consumer polls.

**Effect:** the partition's owner halts. The consumer follows the takeover, so **all three brokers halt within 3 s**, and all partitions are offline. The config is stored, so by reading a restarted broker halts again while the consumer runs.

**Runs:** 3 of 3. **Control:** `P36500D` delivers all records. Apache Kafka 4.4 accepts the value, delivers nothing and keeps running.

**Cause:** `SharePartition.applyClaim` calls `reset.timestamp()`, which throws `DateTimeException`. It runs on the scheduler `share-groups`, which halts the process on any exception.

**Script:** `share-reset-duration-halts-brokers.py`.

## connectors-2: `undelete --as` after a coordinator's failure deletes the group's position

**Promises:** B4, G1, and undelete.md ("They return with their offsets and the groups' positions").

**Trigger:** the group's coordinator is killed or paused just before DeleteTopics. `tidelog undelete input --as restored` follows within about 2 s. No name is reused, so this is not the row "None" of known-issues.md.

**Effect:** **the committed position is gone for good**, and the command reports success. A consumer then applies `auto.offset.reset`.

**Runs:** 2 of 2 with a kill, and 2 of 2 with a pause. **Control:** without the failure, the position is kept. So it is with the same name, with a pause after the deletion (2 runs each), or with a restoration after 12 s (1 run).

**Cause,** by reading: the new coordinator loads the offset under the old name, and `GroupMetadataPublisher.verifyLoadedTopics` archives it only after 2 s. `DeletionTransitions.restoreTopic` gives a renamed topic a new id and keeps no trace of the old one. `ViewOffsetNames.findName` then returns null for any offset that is not yet archived, and `OffsetArchive.reconcileOffsets` deletes it. By the same reading, a coordinator that loads only after the restoration loses it too, however long the operator waits.

**Scripts:** `undelete-loses-position-after-takeover.py`, and `coordinator-fails-during-undelete.py` for the four variants with a pause.

## connectors-3: `undelete --as` rewinds a position that a transaction has committed

**Promises:** B4, G1, P9, and undelete.md ("A transaction that was open at the deletion ends as its producer decided").

**Trigger:** no fault. An input topic is deleted between a job's `send_offsets_to_transaction()` and its commit, which succeeds. The topic is restored with `--as` 5 s later.

**Effect:** the output has all 200 committed records, but **the position is 100 instead of 200**. An exactly-once job repeats 100 records.

**Runs:** 2 of 2. **Control:** with the commit before the deletion, the position is 200.

**Cause,** by reading: the deletion's pass archives the previous position, and leaves the key with the pending offset under the old name. The transaction's marker starts no further pass. The restoration then deletes that key as in connectors-2, and restores the archived position. If the name is reused meanwhile, the new topic's first commit overwrites the key too (not run).

**Script:** `undelete-rewinds-transactional-offset.py`.

## connectors-4: ShareFetch responses exhaust direct memory, and the broker halts

**Promises:** L2, L5, L6, W10.

**Trigger:** no fault. 1,600 workers in eight share groups wait for one record each, as with `share.acquire.mode=record_limit` and `max.poll.records=1`. That is within the default limits. A producer writes one batch of 1 MB, and the workers read their sockets 2 s late. Another producer writes about 10 MB/s to that broker. The workers are raw ShareFetch requests, because 1,600 stock consumers do not fit three cores.

**Effect:** `OutOfMemoryError` in the handler of SHARE_FETCH, and **the broker halts** with `Cannot allocate segmentSizeBytes=8388608 for the hot cache`.

**Runs:** the error in 3 of 3, and the halt in 2. Without the other producer, 262 workers got no batch and the broker survived (1 run). **Control:** the same connections with ordinary Fetch requests all get the batch, at a peak RSS of 577 MiB. Workers that read at once caused no halt (1 run, without the other producer).

**Cause:** `ShareResponse.createFetchBody` copies the whole batch for each worker, and `ResponseBody.fromBuffer` waits for no memory. With `responseMemory` exhausted, `PendingFetch.acquireRecords` still admits one batch of any size for each session.

**Script:** `share-fan-out-halts-broker.py`.

## connectors-5: a SASL session's end takes a share worker's valid locks, until the record is given up

**Promises:** K1, and share-groups.md (a worker may hold a record for the lock's 30 s; "No record is skipped"). The close itself is as S6 says.

**Trigger:** no fault. A Java share worker with OAUTHBEARER takes 25 s for a record, and `kafka.connections.max.reauth.ms=20000` ends its session meanwhile. A token's expiry uses the same timer. With longer sessions, only a record that spans the session's last 5 to 15% is affected, and is delivered twice.

**Effect:** the worker accepts the record five times, each acknowledgement fails with `NetworkException`, and **each counts as a failed delivery, up to the limit of 5**.

**Runs:** 2 of 2. **Control:** without that setting, one delivery is confirmed. So it is on Apache Kafka 4.4 with the same setting, where the client authenticates again at its next request.

**Cause:** `SaslSession.startSession` closes an idle connection by a timer, and `ShareSessions.closeSession` counts that as the worker's failure. specs-4 has the same timer, but this connection has no request in flight, so a fix that only drains responses leaves this bug.

**Script:** `token-expiry-releases-share-locks.py`.

## connectors-6: an expired OAUTHBEARER token writes records

**Promises:** S6, S7, K1.

**Trigger:** no fault. A client presents a token that expired up to 30 s ago, and sends Produce with `acks=0` directly behind SaslAuthenticate or its response.

**Effect:** **628 and 897 of 1,000 records are stored.** Tokens that had expired 10 and 25 s earlier stored 19 of 20 records, and 0 of 20 on Apache Kafka 4.4.

**Runs:** 3 of 3. **Control:** a token that expired 60 s ago stores none.

**Cause:** Kafka's validator allows 30 s of clock skew, and Kafka then checks the session's end before each request. `SaslSession.startSession` instead clamps the lifetime to 1 ms and starts a timer. Requests start until it fires, and a closed `Connection` still processes its buffered `acks=0` requests.

**Script:** `expired-token-writes.py`.

## Recorded histories

A copy extends the checkout's recorder. Source `environment.sh` first; `CONNECT_LIB_DIRECTORY` needs the jars of `org.apache.kafka:connect-runtime:4.3.0`, `connect-json` and `slf4j-simple`.
It adds kafka-python 2.3 (an idempotent producer, transactions, a tail consumer, a group and lookups), two Connect workers (`--connect`, `--connect-only`), and `client.rack` in three zones.
kafka-python, librdkafka and Connect use OAUTHBEARER with tokens of 60 s. The new checks are F1, G11, K7, K17 and M12. `test_checker.py` has no mutation for them.

| Run | Faults | Record | Result |
|---|---|---|---|
| All clients and Connect, seed 71 | 4 and a drain | 50,853 sends, 916 transactions, 4,310 Connect records | No lost or wrong record. kafka-python lacked lz4, which stalled its consumers and caused the W10 and G11 reports. Moves took up to 6.4 s on saturated cores |
| All clients, seed 72 | 13 and a drain | 277,111 events: 65,406 sends, 810 transactions, 31,044 confirmed share acknowledgements | Held. The one P9 report was the recorder's: it had replaced that kafka-python producer, which aborts the transaction |
| Connect alone, seed 73 | 16 and a drain, 2 worker kills, 11 reconfigurations | 14,730 source records | Each exactly once and in order. The sink skipped none |
| `--replicas`, seed 74 | A volume service's restart, a pause, a zone's loss, a kill of all nodes | 327,654 events: 73,110 sends, 872 transactions, 37,932 confirmed share acknowledgements | No lost or wrong record. W10's 90 s were missed after the kill of all nodes; see the first lead |

| Result | Promises |
|---|---|
| Broken by a script | B4, G1, P9 (connectors-2, -3); L1, L2, L5, L6, W10 (connectors-1, -4); K1, S6, S7 (connectors-5, -6) |
| Held in the histories | B1 to B4, W1 to W4, W6 to W9, P1, P4, P9 to P12, G1, G2, H3, H6, H8, H12, H13, K13, and the guarantees of share-groups.md |
| Held, and not checked last time | K7 (Connect), F1, K17, M12 (kafka-python's racks, 1,120 views), G11 (librdkafka with `client.rack`, and kafka-python), X6 (three zones keep all records) |
| Held in single tests | S3 and S7 for a wrong key, audience, issuer and `nbf`, and a token that expired 60 s ago; K1 for 42 kafka-python calls against Apache Kafka 4.4 |
| Not judged | B5 and M1, because three cores were saturated |

These also held in one run each:

- Share groups: added partitions, a re-created or restored topic, DeleteRecords, resets to extreme offsets, and three groups that resumed after a lost range.
- An idempotent librdkafka producer lost nothing across a deletion and `undelete`, with or without another topic of that name in between.
- kafka-python 2.3.0 with `acks=0` stores nothing on Apache Kafka either, which homes-5 had not tried.

Known bugs that appeared: clients-6, X60, and X12. Transactional kafka-python also stalls when a token's expiry closes its connection, because it never authenticates again.

## Untried leads

1. After the kill of all nodes, the brokers needed 75 s on overloaded cores. A librdkafka member then rejoined at 08:01:15, and its former id expired only at 08:02:38, against a session of 45 s. Moves ran meanwhile (X20). Seen once.
2. connectors-2 with a coordinator that is offline for minutes, and connectors-3 with a reused name or a group's first commit.
3. connectors-4 with batches above 2 MiB. `ReservedBuffer` allocates those outside the JDK's limit, so one group of 200 workers may exceed `memory.bytes`.
4. Any other exception on the scheduler `share-groups` halts the broker. Nobody fuzzed ShareFetch or the other group configs here.
5. checker-1 with AlterShareGroupOffsets and DeleteShareGroupOffsets.
6. A share group crosses a lost range without any notice, which W16 forbids for other consumers.
7. Not run: OAUTHBEARER through readers or with an HTTPS key set, Connect through readers, kafka-python 3 (conda-forge has only 2.3.0), and G10 in zones.
