# tools-3: one wrong clock of three hosts stopped retention

**Found by** the second independent test of the operator's tools. The fix of [control-1](control-1-one-machine-fast-clock-two-votes.md) caused it. One controller and two brokers had
default host ids, and one broker was 8 days ahead from its start. Nothing expired, and `LogAppendTime` was 8 days ahead.

**Cause.** The controller and the right broker shared a vote, because they could have been on one machine.

**Fix.** Each report has the kernel's boot id. A controller whose id differs from every broker's has its own vote, and so has a broker whose id differs
from every controller's. Equal or missing ids keep the rule of control-1. Addresses would not do, because containers on one machine have different ones.

**Cost.** An appended component of `ExchangeTime`. Brokers of the previous release send none, so the rule of control-1 holds until they are upgraded.

**The script was changed.** `one_of_three_clocks_stops_retention.py` ran its three hosts with one boot id and one address. The leader then gets the same
reports as from two machines, of which the one with the controller and a broker is wrong. Following that pair deletes records early, which H11 forbids for two clocks
(`countsNodesWithOneBootIdOnce`). The script now gives each broker its own boot id, and its checks are unchanged.

**Tests.** `ClockAgreementTest`: `ignoresOneWrongClockOfThreeHostsWithDefaultHostIds` and the seeded `containsTheTrueTimeThroughFaultsWithBootIds`.
