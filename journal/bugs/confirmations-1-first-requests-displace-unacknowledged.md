# confirmations-1: first requests with `acks=all` took the budget of `acks=0` producers

**State:** fixed.
**Test:** `DisconnectMemoryTest`. No test covers the half for connections that have produced with `acks=all`.

**Found by** an independent test of the fix of [retest-1](retest-1-first-request-dropped-at-close.md), before any release.
During a saturated broker's pause, 450 connections sent their first request and closed. Of 50 established `acks=0` producers that closed next, 7 and 50 lost their record.

**Cause.** A connection that had not produced yet could fill the whole budget of closed connections.

**Fix.** It may fill three quarters. Known `acks=0` producers have the last quarter to themselves.
The finder's script stores 50 of 50 records, in one run.

**Cost.** Part of retest-1 returns: its script loses 23 of 230 records instead of none. Established producers were preferred, since other clients' traffic caused their loss.
