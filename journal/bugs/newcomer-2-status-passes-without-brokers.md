# newcomer-2: `status --check` passed through a rolling restart until no broker was left

**State:** fixed, with an open remainder.

**Test:** `StatusCollectorTest`, `BrokerMembershipTest.expectsAStoppedBrokerBeyondItsRemovalAndAnElection`.

**Found by** the tester who followed the manual as a new user.

**Cause.** A remote check ignored drained and starting brokers, and trusted the last one until its session timed out.

**Fix.** It reports a starting or draining broker, one that the leader suspects, and a fleet that has fewer brokers than the load and `autoscale.min.brokers` need.
Without probes of its own, it also reports the volume services that do not answer the leader. See [the decision](../decisions/expected-brokers.md).

**Remainder.** In a fleet above both bounds, a broker that does not return looks like a retired one. Both get SIGTERM, drain and exit, so the controllers receive the same requests.
A gap in the ids would reveal some of them on Kubernetes, but a cloud's autoscaler retires any id. `BrokerMembershipTest.expectsABrokerThatFailsToRestartInAFleetAboveItsMinimum` is an expected failure.

**Script.** `newcomer/rolling-restart-check.py` held in 2 of 2 runs.
