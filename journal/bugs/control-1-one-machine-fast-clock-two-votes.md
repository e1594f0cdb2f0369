# control-1: one machine's fast clock had two votes

**State:** fixed.
**Test:** `ClockAgreementTest.countsAHostWithTwoBrokersOnceWithDefaultHostIds`

No number of votes steps the [stored time](../decisions/stored-time.md). The rest of this file describes release 0.3.0.

**Found by** the independent test of the fix of [coordinators-12](coordinators-12-one-clock-ahead-deleted-all-records.md), which caused it.

**Symptom.** Three machines each had a controller, and two of them a broker, all with the default `host.id`. One with a broker was
8 days ahead. Ten minutes after the other had failed, all records and committed offsets were deleted.

**Cause.** The leader counted one vote for each `host.id`, whose default names a node. Since followers vote, the fast machine had
two votes of three, and their median replaced the nodes' references.

**Fix.** A machine runs at most one controller and one broker. `ClockVotes` gives such a pair with default ids one vote, unless
their times differ by more than a report's delay. This needs no memory, so it also holds after a restart of all nodes.

- After a step, a machine's nodes differ until both have reported. Three votes that may come from two machines therefore give a median
  only if two of them agree.
- Nodes that may all be on one machine create no reference, and do not override one.

**Failed attempts.** The first version paused expiry whenever the only controller and one of several brokers were left; it now continues
from their references. That version also let such a pair create references, which would have outvoted a second machine that joined
later. The kernel's boot id was not used as an identity, because processes on one kernel can read different times, as in every
test of wrong clocks, and brokers of the previous release do not send one.

**Cost.** With default ids, a controller on a machine of its own adds no vote while it agrees with a broker. One controller and two brokers
have the guarantees of two clocks, and one controller and one broker have no references. A wrong clock can then delay expiry or set
stored times ahead. [tools-3](tools-3-one-wrong-clock-three-hosts-stopped.md) removed this cost for nodes on different kernels.

**Limit.** Different configured ids count as different machines, and so do two brokers with default ids.

**Tests.** `ClockAgreementTest`: `countsAHostOnceWithDefaultHostIds`, `doesNotTrustTheLastHostWithDefaultHostIds`,
`takesNoReferenceFromOneHostWithDefaultHostIds` and the seeded `containsTheTrueTimeThroughFaultsWithDefaultHostIds`.

`ClockAgreementTest.countsAHostWithTwoBrokersOnceWithDefaultHostIds` shows a remaining case, and is expected to fail.
