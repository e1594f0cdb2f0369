# The listener, drains and listings at e00a80aa

The scripts are in `listener/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`. `PYTHON` may name an interpreter with
confluent_kafka 2.14. Brokers have `memory.bytes=1536MiB`. All suggested fixes are untested.

## listener-1: a broker drains and exits after a successful `drain --cancel`

- **Promises:** M18, O5. The fix of fleet-8 causes it.
- **Trigger:** a draining broker is cut off from the controller for 15 s. `drain --cancel 2` runs at the start of the cut.
- **Effect:** the command exits with 0 and prints "Brokers [2] are active." After the cut, the broker registers, drains itself and exits with 0.
- **Repeats:** 2 of 2. **Control** (the cut starts 2 s after the cancellation): the broker is refilled. One run with a pause instead of the cut did not show it.
- **Cause:** `BrokerRetirement.onPhase` computes `drainInterrupted` from the last phase that the process saw, which precedes the cancellation.
- **Suggested fix:** let the controller decide whether the previous registration was DRAINING when it was fenced. Or make `--cancel` fail unless the broker confirms it.
- **Script:** `listener/cancelled-drain-resumes`.

## listener-2: after a broker's pause, ListGroups omits up to half of the groups without an error

- **Promise:** "Faults cost time, never a right answer". This remains of connectors-4. Not compared with Kafka.
- **Trigger:** a default Java 4.4 Admin client lists 100 groups every 50 ms, and one of three brokers pauses for 4 s.
- **Effect:** within 0.2 s after the broker resumes, `listGroups().all()` succeeds with 50, 52 or 70 groups.
- **Repeats:** 2 of 2 runs, in 3 of 6 pauses. **Control** (no pause): 0 of 618 incomplete.
- **Cause** (from the code and the timing): the other brokers answer before the takeover, and the client retries only the paused one.
  That one then has no shard and sees no attempt, so `ShardTable.requireCompleteListing` accepts its empty answer. The race thus lasts
  from the pause until the takeover.
- **Suggested fix:** for a while after a fence, answer listings with an error that the client does not retry on that broker alone.
- **Also:** in all 6 pauses, `listTransactions()` failed with `IllegalArgumentException: Unexpected key set`. It seems to be the client's handling of a disconnect.
- **Script:** `listener/listings-during-takeover`. It depends on a race.

## listener-3: a throttled client makes the broker drop other clients' acks=0 records

- **Promise:** L2. It brings back the loss of storage-1, without a fault. The documents state the budget, and that `acks=0` may lose records.
- **Trigger:** a client with `producer_byte_rate=10240` opens 8,000 connections in 10 s, one at a time. On each it sends two `acks=0` requests of 1 KB and closes.
  Ten librdkafka producers at another address, without a quota, then send with `acks=0`, flush and close.
- **Effect:** they lose 600 and 400 of 2,000 records, after the throttled client has ended. 20 s later, 88% of the budget is still held, but nothing is lost.
- **Repeats:** 2 of 2. **Control** (no quota): none lost.
- **Cause:** `Connection.cancelRequests` charges each closed connection at least 16 KiB of one `closedConnectionMemory` for all tenants.
  A paused one keeps that charge for its throttle time. When the budget is full, the next connection that closes is dropped, whoever holds the memory.
- **Suggested fix:** give each tenant a share, or let paused connections use only half of the budget.
- **Script:** `listener/throttled-closes-drop-other-records`.

## listener-4: a repeated remote `scale` succeeds while the broker still drains

- **Promises:** O5, O6, and M18's condition for a completed drain. This remains of admin-7.
- **Trigger:** `scale 2` times out in an object store outage, and the operator repeats it.
- **Effect:** it exits with 0 at once and prints "The cluster has 2 brokers." Broker 2 still runs, and has not uploaded its WAL.
- **Repeats:** 2 of 2. **Control** (`drain 2` as the second command): exits with 1.
- **Cause:** `ClusterAdmin.listMemberIds` omits DRAINING brokers, so `ScaleCommand.shrinkRemoteCluster` waits for an empty list.
- **Suggested fix:** also wait for the brokers that are already draining.
- **Script:** `listener/scale-ignores-draining-broker`.

## listener-5: a remote `scale` removes the lowest id if that broker is paused

- **Promise:** O5. The help says that `scale` "drains those with the highest ids". The fix of admin-7 causes it.
- **Trigger:** broker 0 of three pauses for 8 s, and `scale 2` starts during the pause.
- **Effect:** broker 0 exits, and 1 and 2 remain. An operator who then removes the machine of broker 2 stops an active broker and is left with one.
- **Repeats:** 2 of 2. **Control** (`scale` after the pause): 0 and 1 remain.
- **Cause:** `ClusterAdmin.listMemberIds` sorts by phase before id, and `ScaleCommand` drains the end of that list.
- **Suggested fix:** select by id, and wait or refuse while a broker that is to remain is fenced.
- **Script:** `listener/scale-drains-lowest-id`.

## The two replaced scripts

Both replacements exit with 1 at `8f42828f` and with 0 at `e00a80aa`, and by their diffs keep every verdict of the originals.
Each also passes in a case that proves too little. `listener/` has a corrected copy of each under the same name. The copies also exit with 1 and 0.

| Script | Gap | Correction |
|---|---|---|
| `warm-up-port-requires-authentication.py` | It passes if no request reached a warm-up port, because any `OSError` counts as a refusal | The port must answer ApiVersions on the same connection first |
| `pipelined-request-stays-unread.py` | Two sends wait 30 s each before the other client's request, so a blockage of under a minute can go unseen. The limit is 10 s | The sends time out after 3 s |

Neither replacement is in `findings/guards` at `e00a80aa`, although the journal names both.

## What held

- `listener/secured-load`: 15 idempotent producers with all codecs, SASL_SSL with expiring sessions, recompression and 2 MiB of request memory,
  through pauses and a kill. Every record was read once and in order, and no request memory stayed charged. 45 `acks=0` producers that closed lost nothing. Without a delay between them, they exceeded that budget of 2 MiB and lost records, as documented.
- `listener/status-during-volume-faults`: `status --check` failed during a stall and during read errors on all volumes, and passed afterwards. No record was lost.
- `listener/trace-log-secrets`: with `root=TRACE`, the log had none of four secrets.

## Leads that were not tried

- guards-11, -12 and -15, core-9 and -11, operator-8, fleet-7 and connectors-5 were only read. No run aimed at the limit of `RecompressionBudget` or at the trigger of guards-1.
- `BrokerRetirement` does not repeat a resumed drain that the controller refuses, such as while other brokers are fenced too.
- Workers wait for `LARGE_CHUNK_PERMIT`, so one tenant's large Snappy blocks may delay other tenants' validation.
- `requireCompleteListing` accepts an offline coordinator partition without an attempt, and one stalled attempt makes all other brokers refuse listings.
- `BrokerExits.hasExited` takes a firewall's rejection for an exit.
