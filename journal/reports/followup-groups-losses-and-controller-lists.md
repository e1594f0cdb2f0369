# Check of the last fixes of groups, losses and controller lists

Tests of `21e24a55`, with `.tools/rolling-release` as the previous release (`OLD_LAUNCHER`). They cover the fixes of positions-1, levels-2, retries-1, losses-2,
outages-1, outages-3, outages-4, outages-5 and lifecycle-2. Call each script of `findings/followup` as
`PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.

No test lost or duplicated a record. Fixes introduced followup-1 and followup-8. Causes are by reading, and the suggested fixes are untested.

## followup-1: a long software version blocks a broker's handler threads

| | |
|---|---|
| Promise | L2, L10 |
| Trigger | A client's software name and version each repeat `rdkafka-3.` to 32,000 characters. It sends one OffsetFetch of 6 KB for 1,000 groups |
| Effect | One such client makes `/health` answer 503, which is the Helm chart's readiness probe. With one from each of two addresses, another tenant's commits got no response in 30 s. Both requests still ran after 50 s |
| Cause | `OffsetFetchHandler.CORRECTED_LIBRDKAFKA_VERSION` takes quadratic time, because its lookahead scans the rest of the text for each candidate. It runs once for each group. The broker's logged stack trace names `isCorrectedLibrdkafka` |
| Introduced by a fix | Yes. `76ff60e1` added the pattern, `743f207c` added the name to its input, and the fix of levels-2 keeps both. The previous release passes |
| Fix | Match once for each request, and treat a text above 256 characters as an uncorrected version |
| Runs | 2 of 2, and 1 of 1 with `CLIENT_COUNT=1`. The control, with other text of the same length, passes |
| Script | `long_software_version.py` |

## followup-2: running brokers never reach added controllers after an earlier restore to one controller

| | |
|---|---|
| Promise | C10, B11, and docs/guides/controllers.md: "Running brokers learn the added addresses from those" |
| Trigger | A restore reduces three controllers to one. A second restore keeps that one, and adds two at new addresses. The brokers keep running |
| Effect | `status --check` passes until an added controller leads. Then no heartbeat arrives, and a killed broker's partitions stay offline. DescribeQuorum lists the removed controllers after both restores |
| Cause | The list of `SuccessorAddresses` never shrinks. Only one of the three reported addresses is in it, so the new list is ignored |
| Introduced by a fix | No, it is a remainder of lifecycle-2 |
| Fix | Compare with the last adopted list without its appended addresses, or adopt any list that names the answering address and comes with the known cluster id |
| To avoid it | Restart the brokers with the new list between the restores |
| Runs | 2 of 2. The control, which reuses the removed addresses, passes |
| Script | `quorum_shrinks_then_grows.py` |

## followup-3: after a coordinator's move, a group refuses a member with its second assignor

| | |
|---|---|
| Promise | G2. Kafka 4.4 does the same, but its coordinators move less often |
| Trigger | A stable classic group's Java member has the default assignors, `range` and `cooperative-sticky`. Its coordinator moves. A member with only `cooperative-sticky` joins 10 s later, as in the usual switch to that assignor |
| Effect | `poll()` keeps throwing `InconsistentGroupProtocolException`, and the member gets no partition in 40 s. By reading, this lasts until the others rejoin |
| Cause | The group's record stores only the selected protocol, so each loaded member supports only that one |
| Introduced by a fix | No. The previous release fails too |
| Fix | If a JoinGroup's protocols are refused while a loaded member has not rejoined, start a rebalance and return a retriable error |
| Runs | 3 of 3 groups on each release, and 1 of 1 on Kafka. The control, without the move, passes |
| Script | `assignor_change_after_move.py` |

## followup-4: a conversion still fails a classic member's SyncGroup

| | |
|---|---|
| Promise | G2. Kafka 4.4 does the same |
| Trigger | No fault. A group has selected `cooperative-sticky`, and a Java member with the default assignors processes records between its JoinGroup and its SyncGroup. Another classic member joins meanwhile, and then a KIP-848 consumer |
| Effect | That member's `poll()` throws `KafkaException: Unexpected error from SyncGroup` once, which ends an application that does not catch it |
| Cause | The new rebalance clears the pending SyncGroups. In `PREPARING_REBALANCE`, `CorrectedShard.isConvertible` does not check the members' first protocols |
| Introduced by a fix | No, it is a remainder of positions-1 |
| Fix | In that state, also defer while a member whose first protocol is not the selected one has not rejoined |
| Runs | 3 of 3 groups in 2 runs, and 1 of 1 on Kafka. The control, without the further classic member, passes |
| Script | `sync_after_conversion.py` |

## followup-5: a repeated `abandon-wal` still names an offset that is 2^30 too high after an expiry

| | |
|---|---|
| Promise | W14, W15 |
| Trigger | As in losses-2, and retention removes all of the partition's records before the command is repeated. The script has `retention.ms=1000` and an index update every 5 s |
| Effect | It prints "it continues at offset 2147483649", and the next record gets 1073741825 |
| Cause | `PartitionTable.replaceOffsets` drops a lost range that ends at the log start. `describeLoss` then falls back to `LostRange.of(tail)` |
| Introduced by a fix | No, it is a remainder of losses-2 |
| Fix | Use `Partition.getLostEndOffset`, which handles an expired range |
| Runs | 3 of 3, one with `RESTARTS=1`. The control, with the default retention, passes |
| Script | `repeated_abandon_after_expiry.py` |

## followup-6: the refused commit after `abandon-wal` stops a Kafka Streams application

| | |
|---|---|
| Promise | docs/internals/failover.md: "Its producer can abort and repeat it, but one of kafka-python must be replaced" |
| Trigger | The WAL of an output partition is abandoned during a transaction of Kafka Streams 4.4 with `exactly_once_v2` |
| Effect | The stream thread ends with a `StreamsException`, and by default the client shuts down. After a restart, the output has the record once |
| Cause | Kafka Streams treats a commit's `TransactionAbortableException` as fatal |
| Introduced by a fix | Not by that of outages-4, of which it is a remainder. The refusal itself is the fix of quorum-1 |
| Fix | Give Kafka Streams `PRODUCER_FENCED`, as `endWithNewEpoch` does after a timeout |
| Runs | 2 of 2. The control, without a loss, passes |
| Script | `streams_after_abandon.py`, which takes Kafka Streams and RocksDB from Maven's local repository |

## followup-7: that refusal is still fatal for Java 2.1.1 and 2.4.1

| | |
|---|---|
| Promise | K5, and the sentence of followup-6 |
| Effect | The commit and the abort both throw. The transaction stays atomic, and a new instance aborts it |
| Cause | 2.1.1 sends no software name, so it still gets `TRANSACTION_ABORTABLE`. 2.4.1 gets `INVALID_PRODUCER_ID_MAPPING`, and does not handle it |
| Introduced by a fix | No, it is a remainder of outages-4. As for kafka-python, no suitable error may exist |
| Runs | 2 of 2 for each. In the control, both commit |
| Script | `java_versions_repeat_transaction.py`, with the clients in `CLIENT_JARS` |

## followup-8: the reserve for losses makes `finish-upgrade` fail

| | |
|---|---|
| Promise | X52: entries may use 4 MiB |
| Trigger | A cluster of the previous release has entries within 4 KiB of that limit, and is upgraded |
| Effect | `finish-upgrade` exits with 1 and names the limit of 4,190,208 bytes |
| Cause | `AdmissionRules.checkEntryReserve` exempts only losses, and the feature level is an entry too |
| Introduced by a fix | Yes, by that of outages-3. By reading, only the last few bytes had this effect before |
| Fix | Let the feature level's entry use the reserve |
| Runs | 2 of 2. The control, which first deletes 45 more users, passes |
| Script | `full_entries_block_upgrade.py` |

## What held

Each check ran once, without `--control`.

| Fix | Check | Result |
|---|---|---|
| positions-1, levels-2, losses-2, outages-3, outages-5, lifecycle-2 | `findings/run` | All pass |
| outages-4 | `java_versions_repeat_transaction.py` | Java 2.8.2, 3.7.2, 3.8.1 and 3.9.1 abort and repeat, and each record is read once |
| outages-3 | `full_entries_block_upgrade.py` | `abandon-wal` succeeds after the previous release has used half of the reserve |
| retries-1 | `transactional_retries.py`, which sends single requests under franz-go's name | After a move, a first batch's retry gets its offset, and its replay after an abort is refused. Covers 6 and 20 batches, recompression and `LogAppendTime` |
| outages-5 | `retried_compaction.py` | Retried passes end on an emptied partition, compact a repaired one, and respect a raised `min.compaction.lag.ms`. A first version allowed no pass after a new record, and counted one |

## Untried

- outages-1 was only read. franz-go itself was not run, because no Go module proxy was available.
- followup-4 for a static member that replaces its predecessor in a stable group. Its SyncGroup is not pending either.
- followup-4 in the other direction, when the last KIP-848 consumer leaves between a classic member's JoinGroup and SyncGroup.
- followup-3 with librdkafka, with static members, and after a kill.
- The refused commit with KafkaJS, Sarama, franz-go and Connect.
- A repeated `abandon-wal` with a sealed tail, whose report does not use the recorded range.
- outages-5 with default intervals: an emptied partition's old failure may return to `status` between its next upload and the retried pass.
