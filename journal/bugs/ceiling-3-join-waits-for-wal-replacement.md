# ceiling-3: a joining broker gets no partition while half of the fleet replaces its WALs

**State:** fixed.
**Test:** `BalancingDuringReplacementTest`

**Found by** [the test of limits under load](../reports/ceiling-limits-under-load.md), in two runs with different triggers. It breaks the promises that a new broker gets its share as soon as it has a WAL, and that a plan waits at most 2 s for WAL replacements. Nothing is lost.

**How it showed.** One broker had about 13,000 partitions, and handed them to a successor WAL while a second broker joined. The second stayed empty until that handoff had ended.

| Reason for the successor | Ingest, MB/s | From the new broker's WAL to the first plan | Steal, cores |
|---|---|---|---|
| An object store outage, after a takeover; brokers of 3 GiB | 80 | 45 s | 0.79 |
| The restart of one of three volume services | 40 | 34 s | 0.84 |
| Control: no restart | 40 | 0.4 s | 0.34 |

In the second run, the WAL also lacked its third replica for that time.

Three more runs had over 3 cores of steal time, so they are not counted. In each, a plan came just before the successors opened, and its moves then stopped at under 900 partitions for the rest of the load.
In one, that left a broker whose share had been lowered to 13% with 94% of the partitions.

**Cause.** `Balancer.isReady` was false for a broker whose former WAL still owns a partition. `reconcileLoad` returns while at most half of the targets are ready, before it checks `SETTLING_TIMEOUT_MS`.
An outage or a service's restart replaces many WALs at once, so larger fleets may be affected too, and the same return precedes the planning of drains. Neither was shown.

The handoff is slow because `MoveQueue.computeMoveLimit` allows a round 1/64 of the source's *remaining* partitions, and at least 8. That makes about 270 rounds for 13,000 partitions after a replica's failure.

**Rejected.** Removing that return: a broker that is not ready is omitted from the plan, so the only source would still be missing. It would also send a drain's whole load to the few brokers that are ready.

**Fix.** A broker that hands off to a successor is ready, and the plan counts the partitions of both WALs as its load. Planned moves get a predecessor's rounds before the moves to its successor, at their usual size.
They empty the predecessor too, so its redundancy returns no later. Drains had the same wait, and the same fix.

**To reproduce.** Start one broker and three volume services, and run `tidelog bench --client light --partitions 13330 --rate 40`. Run `tidelog scale 2`, and 13 s later `tidelog restart volume-service 1`.
