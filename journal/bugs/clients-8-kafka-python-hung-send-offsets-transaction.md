# clients-8: kafka-python hung in `send_offsets_to_transaction()` after its coordinator moved

**State:** fixed.
**Test:** `BrokerDepartureTest.commitsOffsetsOfKafkaPythonAfterItsCoordinatorIsKilled` and `commitsOffsetsOfKafkaPythonAfterItsCoordinatorMovesAndReturns`

**Found by** the independent test of the clients, with version 2.3.0.

**Cause.** The sources of 2.2.15 to 2.3.3 have two defects. Any error in a TxnOffsetCommit response raises `AttributeError`. And if the connection for a coordinator's
node id has closed, `_maybe_send_transactional_request` drops the request. The call's result then never completes.

**Fix for moves.** The broker closes the connection instead of sending a coordinator error, because the client retries a request that was in flight. That alone
would meet the second defect, so each FindCoordinator response has a new node id (`KafkaPythonCoordinators`). The client sends ApiVersions only on its first connection, so
the default prefix of its client id is the only evidence. KafkaJS and Sarama can send the same request versions.

**Cost.** One more connection for each lookup, until the client's idle timeout.

**Why the rest is open.** When a broker ends, an idle connection closes. `await_ready` raises at the next request, and the handler is queued again only if `target_node is None`,
which it is not. No request precedes that, and nothing but the waiting caller refers to the result afterwards, so even a fatal error cannot complete it.
A producer with another `client_id`, or with a permanent error in TxnOffsetCommit, also still hangs. The current source of version 3 has neither defect; it was not run.

**Tests.** `BrokerDepartureTest.commitsOffsetsOfKafkaPythonAfterItsCoordinatorMovesAndReturns` fails without the fix. `commitsOffsetsOfKafkaPythonAfterItsCoordinatorIsKilled` is expected to fail.

## After 0.3.0

The text above describes 0.3.0. The client's home now [forwards](../decisions/request-routing.md) its requests, whatever its `client_id`, and `KafkaPythonCoordinators` is gone.
The exit of the home itself still meets the client's second defect, which the compatibility page lists.
