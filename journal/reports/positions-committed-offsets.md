# Check of the fixes for acceptance-1, acceptance-4 and acceptance-5 (commit 96392b3d)

Scripts are in `findings/positions`. Call each as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
No fix caused a loss or a wrong offset. Each fix leaves a related case open.

## positions-1: a KIP-848 consumer fails permanently if it joins while a classic group changes its assignor

- **Promise:** G2. The fix of acceptance-4 misses this case, and did not introduce it. Kafka 4.4 does the same.
- **Trigger:** no fault. A Java member has the default assignors, so the group uses `range`. A member with only `cooperative-sticky` joins,
  as in the documented switch to that assignor. A KIP-848 consumer joins during that rebalance.
- **Effect:** Java's `poll()` throws `UnknownServerException`, and the consumer gets no partition in the next 20 s. librdkafka 2.14.1 joined in 2 of 2 similar groups.
- **Cause:** the group keeps its previous protocol until the rebalance ends. The conversion reads each member's metadata for it, and the broker logs
  `IllegalArgumentException: Member does not support protocol range`. `CorrectedShard.consumerGroupHeartbeat` defers a consumer only if there is no protocol.
- **Suggested fix:** also defer it in `PREPARING_REBALANCE` while any member lacks the group's protocol.
- **Runs:** 3 of 3 groups in 2 runs, and 1 of 1 on Kafka. The control, whose second member also supports `range`, passed.
- **Script:** `join_during_assignor_change.py`.

## positions-2: a librdkafka consumer never starts its partitions after its coordinator is killed

- **Promises:** W7, W10, K5. It is a client defect that no fix introduced. Kafka 4.4 does the same.
- **Trigger:** the assignment changes while an OffsetFetch is in flight, as with two calls of `incremental_assign()`, and that connection is lost.
- **Effect:** one non-fatal `_TRANSPORT` error, "Failed to fetch committed offsets", and then no record for 95 s. The committed offsets are intact.
- **Cause:** by its source, `rd_kafka_assignment_handle_OffsetFetch` neither retries nor removes the partitions from its list of queries if it has no response
  and the assignment has changed. It sends no other query while that list has entries. The broker sends no response that could prevent this.
- **To avoid it,** assign all partitions in one call, or call `assign(assignment())` after that error. The consumer then starts at its committed offsets.
- **Runs:** 4 of 4 consumers of 2.14.1 in 3 runs, and 3 of 3 on Kafka. The control, with one call, passed.
  `FAULT=kill reassign_during_moves.py` stalled 6 of 6 manually assigned consumers of 2.14.1 and 3 of 6 of 2.0.2, but none of 30 subscribed members, in 7 kills.
- **Script:** `assignment_stalls_after_kill.py`.

## positions-3: an admin client that reports its application's version still crashes

- **Promise:** K5. By reading, `f6d2221b` covered this client, and `76ff60e1` exposes it to acceptance-5 again.
- **Trigger:** a librdkafka 2.14.1 admin client has `client.software.name=lag-monitor`, `client.software.version=3.1.0` and the default `client.id`.
  It lists all of a group's offsets after its coordinator has moved.
- **Effect:** the process ends with SIGSEGV.
- **Cause:** `OffsetFetchHandler.CORRECTED_LIBRDKAFKA_VERSION` takes any bare version from 2.17 to 9 for the library's, whatever the software name.
- **Suggested fix:** accept a bare version only with the name `librdkafka` or `confluent-kafka-*`.
- **Runs:** 2 of 2. The control, with version 1.1.0, passed.
- **Script:** `admin_crashes_with_own_version.py`.

## What held

`reassign_during_moves.py` runs manual, eager, cooperative and KIP-848 consumers that keep changing their assignment. Half of the groups have transactions
that write another offset and abort. With `RENAME_CLIENT=1`, which disables the workaround, it detected resets within 15 s and without a move.

| Check | Result |
|---|---|
| That script with 2.0.2 and 2.14.1: 74 moves of all coordinators and 65,000 rounds, 209 of them with KIP-848 | No reset, wrong offset or stall |
| The same with 7 kills and 11,000 rounds | No reset or wrong offset; positions-2 |
| `close()` of eager, cooperative and KIP-848 members of 2.14.1 with an unstable partition | Returns within 20 ms |
| A second member joins during an open transaction | With KIP-848 it waits for the transaction's end, as the journal says. All start at the committed offset |
| `committed()`, `kcat -o stored` and the admin call with `require_stable`, during an open transaction | A timeout; the committed offset after the abort; -1000 only with its error |
| kafka-python 2.3 with `client_id=rdkafka` calls `committed()` before and after a move | The committed offset |
| A KIP-848 member of 2.14.1 joins 50 to 450 ms after a group's first classic member | 4 of 4 get partitions, at the committed offset |

## MirrorTest is as strict as before `6d78d496`

`refusesACommandAboveTheSizeLimit` keeps both assertions, and its command still exceeds `MAX_ENTRY_SIZE_BYTES` by only its framing.
Within the controller and metadata modules, only `Proposer` has the asserted message, so by reading the test fails without that check.
The old command now gets `INVALID` earlier, from `AdmissionRules.checkEntryReserve`. All 30 tests of the class pass.

## Untried leads

- positions-2 for a cooperative or KIP-848 member that loses some partitions while its OffsetFetch is in flight.
- The admin call of librdkafka 2.17, which was not run. Neither were Sarama, franz-go, kafka-go and KafkaJS, whose responses these fixes do not change.
- A group whose brokers run different releases, so that only some send -1000.
