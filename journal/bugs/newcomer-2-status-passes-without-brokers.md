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

**Proof for the remainder, in any format.** Take a fleet above both bounds, and send one broker SIGTERM. In one run an autoscaler retires it; in the other a process manager restarts it, and the new process fails before it connects.
Every process of the cluster receives the same signals and messages in both, so a remote check has one answer for both. It must pass in the first, after whatever time, or each scale-in would need an operator.
Only the process manager knows which it is. systemd can send another signal for a restart, but a reboot, Kubernetes and cloud autoscalers cannot, so that would leave the documented procedures as they are.
