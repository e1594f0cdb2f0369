# J24: a slow or lossy node stalls clients for over 5 s

**State:** fixed.
**Test:** `PartialNetworkFaultTest.endsAFailedTrialWithinFiveSeconds`

**Found by** `failover-bench`: up to 8.6 s with `slow-volumes`, and 7.2 s with `lossy-link`. A failed trial refill took about 10 s.

The traces below come from a shared 32-core machine. None repeated the first two figures, so the causes of those are inferred.

| Fault | Trace | Outcome |
|---|---|---|
| Lossy link, five runs at 30 MB/s | The broker was empty after 3.4 to 4.7 s, of which the takeover took at most 0.5 s. Producers followed within 0.3 s | A late report of the time before the fault could restart the 2 s confirmation. The symptom now keeps its start while the peers report slow paths |
| A volume service at 40 IOPS, one run | 1.5 s of `wal.stall.timeout.ms`, 0.6 s for the other brokers' reports and 0.4 s of handoffs. The catch-up on half of the fleet brought the slowest acknowledgement to 4.2 s, and consumers to 4.7 s | No needless wait. Only faster brokers or storage shorten the catch-up |
| A failed trial | 6 s for the clients to arrive, and then 2 s of confirmation | The first wait now is the confirmation. A trial stalls its partitions for 7 to 8 s |

**The trial.** It awaited its clients for 6.5 s, because kafka-go follows a move only after up to 6 s. Such clients now have a home, which follows at once,
so a trial ends after 2.5 s and the next report. A slow client that is routed to the owner can fail the trial of a healed broker. That stalls nobody
for long, and a later trial passes. The first detection of missing traffic keeps 6.5 s.

**Not changed.** The catch-up after a slow service can exceed 5 s on a smaller machine.

**Tests.** `PartialNetworkFaultTest.doesNotRestartTheConfirmationForALossyBrokersDelayedReport` and `endsAFailedTrialWithinFiveSeconds`.
