# procedures-2: in containers with a mounted boot id, one wrong clock of three stopped retention

**State:** fixed.
**Test:** `ClockAgreementTest.stampsByMostClocksIfOneIsWrongFromTheStart`

With the [stored time](../decisions/stored-time.md), nothing guesses which nodes share a machine. The rest of this file describes release 0.3.0.

**Found by** the independent test of the operator's procedures. The fix of [evidence-4](evidence-4-two-containers-one-machine-outvoted-right.md) caused it. **Fixed if the hosts booted over 30 s apart.**

**Cause.** A mounted boot id counted as unknown, so the controller and the right broker shared one vote.

**Fix.** LXC and systemd-nspawn do not hide the kernel's monotonic clock. Each report now has its boot time: the wall time less that clock. If a boot id is
mounted, two nodes whose wall times agree and whose boot times differ by over 30 s are on different kernels (`KernelIdentity`). A step between two
reports changes both times, so it never separates the nodes of one machine. A time namespace with an offset makes a node's kernel unknown.

**Cost.** An appended component of `ExchangeTime`. A node in such a time namespace no longer counts by its boot id.

**What stays open.** Hosts that booted within 30 s of each other still share a vote. `containers_on_three_hosts_stop_retention.py` runs all nodes on one
kernel, so it is that case, and still fails. Its processes read exactly what they would on two machines: one with the controller and broker 0 in a
container, whose clock is 8 days behind, and one with broker 1. The script requires the first machine's time for `LogAppendTime`. In the second run, that
time is 8 days early, and once the clock is corrected, a retention of 7 days deletes those records at once. H11 forbids that for two clocks, so no rule passes both.

**Tests.** `ClockAgreementTest`: `ignoresOneWrongClockOfThreeHostsWithMountedBootIds`, `countsTheContainersOfOneHostOnceThroughStepsOfItsClock` and the seeded
`containsTheTrueTimeThroughFaultsWithMountedBootIds`. `findings/procedures/containers_with_different_uptimes.py` is the original script with an uptime for each host.
`ignoresOneWrongClockOfThreeHostsWithMountedBootIdsThatBootedTogether` is expected to fail.
