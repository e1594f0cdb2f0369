# fleet-4: one stalled takeover blocked all moves and drains

- **Found by** the independent test of the fleet (`findings/fleet/stalled-takeover-blocks-drain`). The review of its cause found the second site.
- **Symptom:** while a killed broker's volume stalled, a move between healthy brokers timed out, and a drain moved 256 partitions a minute.
- **Cause:** a takeover that made no progress held planned moves back in five ways. Its attempts counted against each target's
  `balancer.moves.per.broker`; each abort backed its healthy target off; each retry started the 3 s of priority again; the balancer
  waited for its attempts before it planned a drain; and they kept a drained target's WAL open.
- **Fix:** `HandoffAttemptMonitor` tracks a takeover across its retries. It has priority once. After 3 s without a commit, its attempts
  count nowhere. Only its first abort after a commit counts against the target of a planned move; takeovers still count all.
  A draining recoverer that has not committed the end is replaced after 3 s if an active standby exists, instead of after up to 120 s.
- **Cost:** a stalled takeover that resumes shares each target with up to 256 planned moves.
- **Tests:** `TakeoverSchedulingTest.drainsWhileALargeWalAwaitsRecovery` and `drainsWhileEveryAttemptOfATakeoverIsAborted`, and
  `drainsTheRecovererOfAWalThatAwaitsRecovery`.
