# rotation-1: sealed tails and run lists together exhaust the state ring

**Found by** the independent check of the fix of [survivors-1](survivors-1-survivor-backlog-blocks-takeover.md), which caused it. After many moves and a takeover in an object store outage,
the survivor retired its WAL of 64 MiB, and up to 2,162 partitions stayed offline. Nothing was lost.

**Cause.** The backlog's eighth of the ring was granted twice: handoffs exempted that much of sealed tails, and appends then let the run lists alone grow to an eighth.
The snapshots exceeded their half of the ring.

**Fix.** Every limit counts run lists and sealed tails, so the estimated size of a rotation's snapshots has one bound:

| Growth | Stops at this part of the ring |
|---|---|
| Handoffs | 1/3, and up to 9/64 of backlog state: 91/192 |
| Producers' appends | 91/192 in total, or [earlier](rotation-2-run-lists-fixed-size-stops-producers.md) |
| New producers, transactional ids and offsets | Their limits below 1/3, which now count the backlog's state beyond 9/64 |
| The coordinators' minimum shares | A further 1/64: 47/96 |

Sealing a tail adds nothing to the total.

**Failed attempt.** Stopping producers at 11/24 in total left no room for their minimum share after such a takeover. The script's new producers waited for the object store.

**Cost.** Sealed tails can stop producers until an upload. With a backlog above 1/32 of the WAL, a tick iterates over the tails up to three times instead of once.

**Limits.** Appends are checked every 250 ms, so they can exceed the bound by the growth in that time. The sizes are estimates.

**Tests.** `StateCapacityTest.keepsItsWalWhenRunListsGrowBesideSealedTailsAndAFullThird` and `findings/rotation/sealed-tails-exhaust-state-ring`.
