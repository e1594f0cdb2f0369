# An abandoned InitProducerId fenced its own retry

**State:** fixed.
**Test:** `AbandonedInitializationTest`

**Found by** CI on an overloaded machine. `FaultRunnerTest` reported `FALSE_FENCING`: the only librdkafka producer of an id was fenced at AddOffsetsToTxn, 2.35 s into its step,
and none of its initializations had taken the request timeout of 2 s. Only that line of the run survived, so the cause is inferred from it and then reproduced in the simulation.

**Every source of that error.** librdkafka 2.0.2 has that text only for `INVALID_PRODUCER_EPOCH` in the response to AddOffsetsToTxn, which means that the stored epoch differs.

| Candidate | Result |
|---|---|
| The transaction's timeout | It takes 60 s, and this client then gets `INVALID_PRODUCER_ID_MAPPING` |
| A late InitProducerId with an epoch, from an abort | It returns the same epoch again, or is refused without a change |
| A former coordinator's answer | A refusal waits for a commit in its WAL |
| A new coordinator that lacks the epoch | The answer to InitProducerId waits for its commit, and the run had no other anomaly |
| **A late InitProducerId without an epoch** | It always takes a new epoch. The checker excuses that only after a request timeout |

**Cause.** librdkafka also abandons the request without a timeout. It repeats FindCoordinator 500 ms after it begins to connect, and closes the coordinator's connection if that fails or names another broker.
The coordinator went on with the abandoned request, and could apply it after the retry that had arrived later, in two ways:

- Both waited for a block of producer ids, and a `CompletableFuture` runs its dependents in reverse order.
- The first aborted an open transaction and waited for that commit. The retry then preceded it in the queue for the markers.

Kafka cannot reorder them like this, because it answers `CONCURRENT_TRANSACTIONS` instead of waiting.

**Fix.** Each step of InitProducerId changes nothing if the request's connection has closed. The checker is unchanged. The coordinator now logs each refusal of a fenced producer with the stored state.

**What remains.** As on Kafka, a request that the network delays together with the close of its connection can arrive after its retry.
