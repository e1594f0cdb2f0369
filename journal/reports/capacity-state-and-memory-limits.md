# Check of the capacity and memory fixes

This test tried to break the fixes of fleet-12, J18, core-6, fleet-10, core-10, fleet-3, trace-4, guards-10 and J21.
It found no lost or changed record. The scripts are in `findings/capacity`.

## capacity-1: a new topic makes the leader overestimate the state

- **Promise:** M16 and M24. The fix of fleet-3 added this check.
- **Trigger:** with default settings, 3,000 producers have written to 6 partitions. Four topics of 4,000 partitions are created in sequence.
- **Effect:** the last three fail with `POLICY_VIOLATION` ("the WALs hold the state of 0 more"), which clients do not retry. The state is 1.4 MB of 716 MB.
  After a topic of 39,000 partitions, `tidelog_controller_desired_brokers` was 22 with 2.9 MB of state, which matches the overestimate.
- **Cause:** `StateRingCapacity.computeTotalBytes` multiplies the current partition count by the mean from before the creation. It lasts until the next
  report, but the autoscaler rises at once and falls slowly. The reported total plus 64 bytes for each further partition would avoid it.
- **Runs:** `topic-creation-overestimates-state`, 2 of 2; the control passed. `topic-creation-inflates-desired-brokers` ran once, without its control.

## capacity-2: coordinators stay offline although the state ring has room for them

- **Promise:** M17. The fix of fleet-3 is incomplete.
- **Trigger:** two brokers with WALs of 64 MiB have producer state at 88% of their limit, and one is killed.
- **Effect:** its 25 empty partitions of `__consumer_offsets` are offline after 60 s, while 43 of its user partitions are served. The ring has room for 270 KB.
- **Cause:** `HandoffSender.freezeTails` fills the coordinators' transfer with user partitions up to 2 MiB. The target refuses it as a whole, at every
  attempt. A later, smaller transfer takes the room.
- **Runs:** `full-state-ring-leaves-coordinators-offline`, 2 of 2; the control passed.

## capacity-3: creating an idle topic stops the transactions of known producers

- **Promise:** P7, whose limit is not reached. The fix of fleet-3 caused it.
- **Trigger:** a WAL of 64 MiB has producer state at 83% of its limit, and a topic of 24,000 partitions is accepted.
- **Effect:** a producer that has just committed on a partition cannot commit there for the 40 s of the test. `status` reports no problem.
  By the code, this lasts until enough producers have been idle for 15 minutes.
- **Cause:** `StateUsage.computeProducerLimitBytes` falls below the used bytes, so `ProducerBudget.tryReserve` loses its reserve for the
  transactions of known producers. Growing groups lower the limit in the same way.
- **Runs:** `topic-creation-stops-transactions`, 2 of 2. The control passed, and so did `8f42828f` with the trigger.

## capacity-4: a broker still accepts more state than it can recover

- **Promise:** M5, M19 and W10. The journal of fleet-3 names the excess as a limit, but not this effect.
- **Trigger:** one broker with a WAL of 64 MiB has 11,000 partitions and 60,000 producer entries. 33 groups then commit 1,000 offsets each,
  and the cluster is stopped and started.
- **Effect:** 512 partitions are offline after 45 s. `status` warns before the stop, but no longer names `wal.capacity.bytes` after it.
- **Cause:** the groups' limit ignores `StateUsage`. The state reached 7.3 MB, and `Checkpointer.storeSnapshots` accepts 5.6 MB.
- **Runs:** `accepted-state-exceeds-restart`, 2 of 2; the control passed.

## capacity-5: one stalled volume blocks the reloads of healthy WALs

- **Promise:** M10 and M17. The fix of fleet-12 added the reloads.
- **Trigger:** a survivor has unloaded three WALs. The volume of the first stalls, and topic deletions make room for all partitions.
- **Effect:** 15,000 partitions of the two healthy WALs are offline after 50 s.
- **Cause:** `BrokerLog.limitRecoveredState` starts no reload while `RecoveredWal.hasReloadedPartitions` is true for another WAL, and a reload has no
  timeout. The leader reassigned none of them.
- **Runs:** `stalled-reload-blocks-other-wals`, 2 of 2. The control, which stalls the last volume, passed.

## The changed tests

- `DataPathLimitsTest` is as strict as before. It only gains a wait for `tidelog_fetch_session_bytes` to be 0. An absent metric also reads as 0,
  but `MemoryReleaseTest` requires a positive value.
- `fleet/small-wal-restart-leaves-partitions-offline` keeps its assertions and timeouts, fills the cluster to the new limit, and passed with 32,896
  partitions. It is as strict about its promise: whatever is accepted must return. Its workload is weaker: it fills 3/8 of the ring's capacity instead
  of 114%. `accepted-state-exceeds-restart` restarts with an overfull ring, and fails.

## What held

Each ran once.

| Script | Fixes | Result |
|---|---|---|
| `reloaded-wals-keep-records` | fleet-12 | Three WALs were unloaded and reloaded five times in total, with a deletion and a controller restart. All 18,921 records and 20 offsets were right |
| `mixed-batches-in-store-outage` | core-6, core-10 | Records of up to 30 MiB survived three volume faults and a kill in one outage. The budgets returned to 0 |
| `isolated-produce-keeps-order` | J21 | 1,200 pipelined requests with up to 2,000 unknown topics were stored once and in order |

J18, fleet-10, trace-4 and guards-10 were only read.

## Untried leads

- A Metadata response for all topics that waits for memory now takes its leaders from a newer view than its brokers, also with ACLs.
- `RecoveredWal.handleFailure` drops the tails while the old `Flusher` and `HandoffSender` may still run.
- A scan that holds `recoveryBudget` has no timeout. Only a reassignment frees it.
- One takeover's user partitions can fill the state ring before the coordinators of a second takeover arrive.
- `StateUsage` omits the run lists, which `Checkpointer.storeSnapshots` counts and which grow in an object store outage.
