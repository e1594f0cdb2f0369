# relief-1: an overloaded host degraded healthy brokers

**State:** fixed.
**Test:** `SlowHostTest`

**Found by** CI at `3dab858a`, on a machine with 25 to 35% of steal time. After a rolling restart under 250 records a second, two of three brokers had `SLOW_REQUESTS`, at 25 and 50% of their shares.
`SecureSetupTest` saw a problem in the console, and `AutoscaleTest`'s fleet did not shrink. The nodes' logs were lost, so the causes come from reading and from the simulation.

**Causes.**

- All brokers of one host read the same steal time, but their estimates differed. A restarted broker's began at 0 and lowered the median, which an earlier change corrected. A broker whose reports were late still did: in a fleet of two, 4 s of silence halved the other's share.
- Steal time lowered a share whatever the load, although it only predicts saturation.
- A mean latency of 2 s duration did too. A cold JVM has that, and so has each process of a slow host in turn.
- Every reduction in a small fleet then took 40 s a step to undo, and at `3dab858a` any degraded broker stopped the autoscaler's decrease. That rule had already been narrowed to evacuated brokers.

**Fix.** Below 1 MB/s and 1,000 batches a second for a full share, steal time and congestion lower no share, and a latency must be in every report for 16 s.
The median of the steal times omits late reports, and a silent broker's estimate rises with it.

**On processes,** the three tests passed unchanged on three cores beside four busy loops, while each node was stopped at random for 35% of the time, and no weight changed.
That does not show the fix: before it, the three also passed beside 12 busy loops, and `RollingRestartTest` with stops for 45% of the time. Neither produces steal time, which is therefore the likely cause in CI.

**Rejected.** Never degrading a lightly loaded broker: a lasting fault of one broker delays its clients at any load. Ignoring a broker's first minute: under a heavy load, a cold broker does need relief.

**Cost.** A lightly loaded broker that stays slow loses its first half after 16 s instead of 2 s.
