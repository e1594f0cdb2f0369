# The wait of `abandon-wal` for revoked WALs, and merged outage periods

Tests of `a720792c`. They cover `c340347d` (losses-1) and `c513a62b` (tombstones-3). The scripts are in `findings/revocation`,
and need the Python of `.tools/python`. Causes are by reading, and the suggested fixes are untested.

## revocation-1: a waiting `abandon-wal` deletes an existing volume without `--force`

| | |
|---|---|
| Promise | W14: the command refuses a WAL whose volume exists without `--force` |
| Trigger | A volume's files are missing, and `abandon-wal --confirm` waits for another WAL: "Make their volumes reachable". The operator restores the files, and 10 s later the other volume service. No broker reaches the first service until the other WAL is recovered |
| Effect | The command succeeds, the intact volume is deleted, and its three acknowledged records are lost |
| Cause | `AbandonWalCommand` calls `requireMissingVolume` once, and then retries `AbandonWal` for up to 600 s by default. Its precondition fails only once a recoverer has committed the WAL's end |
| Introduced by a fix | In part. The wait for running brokers had the same gap, but `c340347d` extends it until the operator repairs the storage. Before that commit, the command would have discarded the same records at once, while the volume was missing |
| Fix | Repeat `requireMissingVolume` before each attempt |
| Runs | 2 of 2. The control starts the command after the files have returned: it is refused, and all records are recovered |
| Script | `waiting_command_deletes_existing_volume.py` |

## revocation-2: an isolated coordinator commits half a transaction while `abandon-wal` waits

| | |
|---|---|
| Promise | P9, W15, and docs/internals/failover.md: "A transaction that is still open and includes such a partition cannot commit" |
| Trigger | The faults of losses-1. The producer commits 5 s after the command has begun to wait for the isolated WAL |
| Effect | The commit succeeds, and so does the command after the cut. Consumers receive one of the two records. The command lists the lost offsets, but no transaction |
| Cause | The fix delays the command, but does not stop the coordinator, which can commit for exactly as long as before |
| Introduced by a fix | No. It is the remainder of losses-1, which journal/bugs/losses-1-isolated-coordinator-committed-half-transaction-after.md names by reading and assigns to J34. docs/internals/failover.md says that such a broker can commit, and X3 allows a partly aborted transaction |
| Fix | No simple one. A coordinator would have to reach each partition's owner before it decides to commit. Keep "Stop isolated brokers first" in the known issues |
| Runs | 2 of 2. The control, in which the volume service stays reachable, refuses the commit |
| Script | `commit_while_command_waits.py` |

## What held

| Script | Runs | Result |
|---|---|---|
| `../losses/commit_at_unfenced_coordinator.py` | 1, and 1 on the parent of `c340347d` | It passes with the fix, and shows losses-1 without it |
| `waiting_command_discards_recovered_wal.py` | 1, and 3 and a control with `CONCURRENT_START=1` | A WAL that was recovered during the wait kept its records. The command fails with "Another command has changed the same resource", which does not mention the recovery |
| `two_deleted_volumes.py` | 1 | Consecutive commands for two deleted volumes succeeded, each after a restart of the controller. The open transaction was refused, and its repetition committed |

`c513a62b` was **not tested on separate processes**. Reading found no defect. Random calls of `BrokerOutages` alone, with 100 seeds of 1,000 outages,
elections and stale histories, never counted less than the true duration in 300,000 queries, and never listed over 64 periods.

## Untried

- A refused `abandon-wal --force` exempts its WAL for the rest of the leader's term, even if the operator cancels it. Another WAL's command then succeeds while that writer is not fenced.
- A command that times out or conflicts leaves its loss entry. Transactions that were open then cannot commit, although the WAL was recovered.
- The help of `--timeout` says that the cluster continues the operation. A refused `AbandonWal` does not continue.
- The leader trusts `hasVolume`, whereas the command also requires another volume of the cluster on that storage. A controller with a wrong Ceph pool or EC2 region would exempt a live WAL.
- `SynchronizedClock.evictedOutageDurationMs` never decreases. With 65 outages within `delete.retention.ms`, a broker delays tombstones by all outages since its start.
- A scan across a long outage and 65 short ones on separate processes.
