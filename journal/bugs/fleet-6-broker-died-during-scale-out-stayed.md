# fleet-6: a broker that died during a scale-out stayed offline

- **Found by** the independent test of the fleet (`findings/fleet/kill-during-scale-out`).
- **Symptom:** two brokers grew to five, one of the two was killed, and its partitions had no leader for 40 s.
- **Cause:** `TakeoverPlanner` applied the limit for a restarted fleet, twice an even share, whenever most brokers had no WAL. In a
  scale-out, the old brokers already exceed that share.
- **Fix:** the limit also requires that the restarted writers without a WAL outnumber the targets (`RestartedWriters`). New brokers and
  fenced ones do not count. A writer keeps counting after its own WAL is empty, or the limit would end as the first targets fill.
- **Cost:** a leader that is elected during a restart of the fleet knows only the WALs that still own partitions, and may lift the limit early.
- **Test:** `TakeoverSchedulingTest.takesOverWhileNewBrokersWaitForVolumes`. `limitsTheFirstBrokersOfARestartedFleetToTwiceTheirShare` covers the limit.
