# admin-7: a remote `drain` or `scale` succeeded, although the broker stayed

**Found by** the independent test of administration. A broker paused for 5 s during the command, which exited with 0. It owned 10 of 30 partitions 30 s later.

**Cause.** A fenced broker counted as gone, but its process registers again by itself. `scale` and `restart --all` did not count it at all.

**Fix.** A fenced broker has left only if its RPC port refuses connections (`BrokerExits`) or the controller has removed it. Until then the command waits,
and drains each new registration. `scale` and `restart --all` include such brokers. A local drain still kills the process instead.
Storing the drain in the registration, as the report suggested, would change a stored command's effect and keep a new process out.

`finish-upgrade` still asks only running brokers. A stopped broker that lacks the level refuses to start.

**Cost.** Draining a broker whose machine is off, or whose RPC port the operator cannot reach, takes until its removal, 5 minutes after its fence.

**Test.** `RemoteClusterTest.restartsAndDrainsABrokerThatWasFencedButResumes`.
