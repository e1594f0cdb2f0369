# Check of the fixes for groups, listings and transactions

The tests ran on `db57fa73`, on a host with a load of 50 to 110. The scripts are in `findings/membership`. No record or committed offset was lost.

## membership-1: librdkafka and kafka-python list half of the groups after a scale-out

| | |
|---|---|
| Promise | K1, K5. `docs/reference/guarantees.md` says that a listing fails if it may span a move |
| Trigger | An admin client exists before `scale 3`, and lists groups afterwards |
| Effect | 48 of 100 groups without an error, until the client's metadata refresh about 5 minutes after its start. `status` reports no problem |
| Cause | These clients ask only the brokers that they know, and the balancer moves coordinators to new ones. `ListingGuard.queryOwner` asks only whether the target has answered without a partition, so a target that the client never asked passes. After 3 s it does not ask at all. The fix of pipelines-5 does not cover this |
| Repeated | 2 of 2 scale-outs, with both clients. The other one listed 82, and 54 after a drain (`listings-under-faults.py`) |
| Control | With fresh metadata, both list 100 |
| Script | `listing-omits-new-brokers.py` |

Kafka was not run. It does not move coordinators by itself.

## membership-2: the heap limit refuses groups that the previous release admits

| | |
|---|---|
| Promise | B7, G2, and the target of 500 groups with 5,000 members |
| Trigger | 500 KIP-848 groups with 5,194 members on 1,500 topics and 40,500 partitions. Three groups of 1,400 members subscribe to every topic by name, and two of them share a coordinator with 6 GiB of memory. The test has two brokers and sends the protocol's requests itself |
| Effect | About 400 members get `COORDINATOR_NOT_AVAILABLE` at every attempt until the test ends, about 50 s later. `status` reports no problem |
| Cause | `SizeEstimates` charges 186 KB for each such member, and `GroupStateLimit.hasCapacity` stops at 1/5 of the heap plus 3/16 of that. Regression of guards-7 and guards-8 |
| Repeated | 2 of 2 |
| Control | `8f42828f` admits the same load without an error. Groups of 1,200 members failed in 1 of 2 runs. Groups of 300 passed on three brokers, also after a kill and a drain; `--control` starts them on two, and was not run |
| Script | `large-groups-share-broker` |

The target does not give the groups' sizes. Its 900 and 2,700 consumers per broker match three groups of about 1,500 members that read all partitions, but also many small groups.

## membership-3: listings fail on a stable cluster after a rolling restart

| | |
|---|---|
| Promise | K9 |
| Trigger | List groups, restart two brokers in turn, wait until nothing has moved for 10 s, and list with a new client |
| Effect | `kafka-consumer-groups.sh --list` and kafka-python fail with `NOT_COORDINATOR`, and librdkafka fails too, about 15 s after the last restart. They succeed 4 s later |
| Cause | `ListingGuard.checkListing` keeps a completed listing for 60 s by address and client id. `hasStaleListing` starts the 3 s of errors only at the next listing. This is the recorded cost of listener-2, but the journal does not say that the errors can come that long after the restart |
| Repeated | 2 of 2 |
| Control | Passes without the first listing, and on `8f42828f` |
| Script | `listing-after-restart.py` |

## TransactionTransitionsTest is less strict than before

The changed assertion still requires one exact error. But it was the test's only check that EndTxn 5 refuses a commit after an abort in `verifyOutcome`, and the new branch now returns before that call.
With `return commit ? record : verifyOutcome(record, commit);` in `endWithNewEpoch`, the former test fails on the former code, and all nine current tests pass.
That mutant reports an aborted transaction as committed if the previous release wrote its timeout. This assertion would cover the path:

```java
TransactionRecord abortedByClient = rules.endWithNewEpoch(ongoing, FIRST, false).completeTransaction(0);
assertError(Errors.INVALID_TXN_STATE, () -> rules.endWithNewEpoch(abortedByClient, FIRST, true));
```

## The proof in journal/bugs/J51-full-budgets-block-clients.md holds only for the WAL

- The argument for the WAL is sound.
- For producers and transactional ids, it proves that each needs state, but not that the state must be in memory or move in one piece. While the object store works, the state could be there. Those limits are a design choice.
- It compares 10,000 producers only with the limit of a partition. A broker's limit is at most 1/16 of the default WAL: 256 MiB, or 4.2 million entries. With 1,333 partitions that is
  about 3,100 producers that write to all of them. The target's 1.3 million entries fit, and its headroom of 10 times does not. This is calculated, not run.

## What held

| Fix | Test |
|---|---|
| J27, pipelines-6 | `upgrade-and-rollback.py`: upgrade, rollback and upgrade, with 1,160 commits, 924 committed and 132 timed-out transactions of librdkafka. No live member lost its assignment, and every silent one expired. Kafka 4.4's formatters for offsets and group metadata skip type 10,000. The previous release logs a warning |
| J27 | Six moves 3 s apart removed no live Java member (`live-members-expire.py`). librdkafka members with timeouts of 6 and 10 s rejoin, as on `8f42828f` |
| listener-2, pipelines-5 | Java's listings were never incomplete through a scale-out, a drain, a pause and a kill (`listings-under-faults.py`) |
| guards-7, guards-8 | `target-load.py`, with 300 members in each large group, through a kill, a return and a drain |
| J27, pipelines-6, guards-7, guards-8, guards-9, coordinators-14, trace-3, record-10, clients-9 | One run of each original script |

## Untried leads

- Sarama and kafka-go may ignore the error code of ListGroups, which would turn membership-3 into an incomplete listing. No Go client was run.
- The console reads offsets from the brokers without ListGroups, and no Tidelog command sends it. Both were only read.
- A rollback leaves the record of `LoadedTimers` unchanged, so a later upgrade can give a live member its old, shorter timeout.
- Readers of `__consumer_offsets` from Kafka 3, Burrow and KMinion.
- The target load with classic and streams groups, and `find-hanging` with thousands of partitions.
