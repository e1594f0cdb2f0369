# operator-8: a remote `restart` succeeded without a restart

**Found by** the independent test of the operator's tools. The broker paused for 3 s during the drain, and the command reported it ready with its old process id.

**Cause.** Any higher broker epoch counted as a new process, but a fenced process also gets one.

**Fix.** `ClusterAdmin.restartBroker` drains each registration until it has seen the exit, as defined in [admin-7](admin-7-remote-drain-scale-succeeded-although-broker.md), and only then waits for a running broker.
A broker that crashes and returns between two polls is restarted once more.

**Test.** `RemoteClusterTest.restartsAndDrainsABrokerThatWasFencedButResumes`.
