# accept-1: a broker on a saturated host accepted 40 to 170 connections a second

**State:** fixed.
**Test:** `DirectSocketTest.acceptsConnectionsWhileTheirLoopIsBusy`, `CycleLoopTest.countsTheTimeInWhichItsWorkGetsNoCore`

**Found by** an independent test of release 0.3.0, in two runs with kills. A port's queue had up to 3,615 connections, and a transactional producer got no
acknowledgement for 90 s after the faults had ended.

**Cause,** by reading. The log thread accepted a few connections in each pass over its sockets. It had run for 29 s and waited 100 s for a core,
but only CPU time counted as load, so the broker added no thread.

**Fix.** A thread of its own accepts, and a network thread's load is the time for which it has work. See [the cycle](../decisions/network-cycle.md).
The original runs had no script, and were not repeated.
