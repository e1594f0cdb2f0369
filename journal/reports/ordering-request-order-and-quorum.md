# Independent check of the fixes to request order, the quorum and client workarounds

Tested at `acbe9b55`. The scripts are in `findings/ordering`.

## ordering-1: a short outage of the bucket approves its former copy

- **Promise:** W1. The fix of tools-1 is incomplete.
- **Trigger:** After a bucket's move, one controller and one broker keep the former `object.endpoints`. That controller leads, and the
  probe refuses the broker's uploads as intended. The current bucket is then unavailable for about 20 s.
- **Effect:** The broker uploads to the former bucket, and `status --check` changes from 1 to 0. After its drain, 990 of 1,000 acknowledged records are unreadable.
- **Cause:** `ProbeVotes.evaluateAnswers` ignores failed answers, so the leader's single vote wins. `BucketProbes.verifyEndpoint` repeats a refused probe
  and keeps an approval, so one round in which both followers fail or take over 5 s is enough. Only a peer that lacks the RPC method needs to be ignored.
- **Runs:** 2 of 2. Without the outage, nothing is lost.
- **Script:** `outage_approves_former_bucket.py`

## ordering-2: a queued DeleteRecords deletes records that were written after its timeout

- **Promise:** W1, in the sense of recheck-1. A request that timed out may take effect later, but this one's range grows while it waits at the broker.
- **Trigger:** The partition's owner is cut off from the controller for 5 s. librdkafka's `delete_records(OFFSET_END, request_timeout=2)` times out twice.
  A producer then gets 100 acknowledgements from that owner.
- **Effect:** When the cut ends, all 100 later records are deleted.
- **Cause:** `DeleteRecordsHandler` ignores `KafkaRequest.arrivalTimeNs`. The retry waits behind the first attempt, and resolves offset -1 when its handler starts.
- **Runs:** 2 of 2, and 1 of 1 on `8f42828f`. Without the retry, only the 10 earlier records are deleted.
- **Script:** `queued_delete_records.py`

## ordering-3: no broker reaches a successor that leads before the last controller has restarted

- **Promise:** C4. The fix of admin-8 is incomplete.
- **Trigger:** Controller 2 is replaced at a new address, controller 0 has the new list, and controller 1 has stopped for its restart. A pause of 3 s lets the successor win an election.
- **Effect:** CreateTopics times out after 30 s, although a majority runs and has a leader. By reading, that lasts until controller 1 returns.
- **Cause:** `SuccessorAddresses.recordList` needs two reports of the new list, and a broker reaches only controller 0.
- **Runs:** 2 of 2. With controller 1 running, `../admin/successor_unreachable_by_brokers.py` passes.
- **Script:** `successor_leads_before_last_restart.py`

## Sarama before 1.48 still stores duplicates

The journal of pipelines-1 names this remainder, and it repeats: `MOVE_COUNT=8 ../pipelines/sarama-moves.py --mixed` exited with 1 in 2 of 2 runs.
Of 1.3 million acknowledged records, none was lost, and 12 were stored twice. In 6 places, a record followed a later one. Six moves without a kill or pause had neither.
In its one run, 1.22 also failed every send on 5 of 12 partitions until the end. Three kills failed 18% of its sends, and 31% on `8f42828f`.

## The script of libraries-5 failed once

`../libraries/kafkajs-refresh` exited with 1 in its only run, while the load average reached about 80 on 32 cores. No call failed, but the slowest took 27.6 s,
and the non-idempotent producer stored 48 duplicates of 1,210 records. The cause is unknown.

## Changed tests

| Test | As strict as before | Reason |
|---|---|---|
| `audit/move-revives-deleted-records` | Yes | It fails on `8f42828f`, passes with the fix, and its control still needs a successful deletion |
| `StoredTransactionTest` | Yes, for its assertions, by reading | The same offsets are compared. Its timeout is no longer checked while the consumer advances |
| `KeyCompactionTest`, the tombstone | Yes, for the new rule, by reading | It still checks the removal, now after a write. That case no longer covers a pass that only an expired horizon starts and that removes a tombstone |
| `libraries/producers-during-freeze` | For libraries-4 only | The bound is the same, but the workload lacks the default balancer, with which it still failed. That case should stay as an expected failure of J9 |

## The proof of J36

The conclusion holds after a crash, unless a witness is added. Two corrections:

- In the script's history, A and B commit an entry after C's death, so B cannot have elected C. The second history works if C elects B.
- It does not cover a clean stop. B could hand its final term and entry to the running A, whose report every later start of B needs. "No rule" is therefore too strong for planned restarts.

## What held

- `pipelined_requests.py`: 82,742 responses to fragmented, pipelined requests over TLS were right, and no memory stayed charged.
- `probes_in_rolling_upgrade.py` and `../bucket/upgrade_under_load.py`.
- `corrupt_wal_blocks_other_wals.py`: other WALs keep uploading, and `abandon-wal` keeps the later records.
- The scripts of recheck-1, -2, -4, -6 and -7, operator-5 and -22, admin-8, pipelines-2 to -4, audit-6 and libraries-4.

## Untried leads

- A delayed reassignment has no conflict with its topic's re-creation, and a DeleteAcls that matches nothing has none with a delayed CreateAcls.
- `ArrivalTimes` keeps its first mark while reads stop and resume every 100 ms. Sequential changes on a connection that also produces may then get `NOT_CONTROLLER`.
- A client that knows only one controller by another address never returns to that address after one failure.
- A controller whose bucket has no marker, or whose directory is foreign, counts as having found a probe.
