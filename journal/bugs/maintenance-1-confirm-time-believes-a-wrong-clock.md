# maintenance-1: `confirm-time` believed a wrong clock, and the history expired

**State:** fixed.

**Test:** `ClockAgreementTest.confirmsNoForwardStepAgainstTheOnlyRightClock` and `confirmsNoForwardStepWhileTheClockOfANodeIsUnknown`.

**Found by** the tester of the operator's tools.

**Effect.** One of two machines was 8 days ahead, and the command ran there. All 600 records, a minute old, expired.

**Cause.** The leader compared the confirmed time with the upper median, so the fast clocks won a tie. Nodes that were down did not count.

**Fix.** A forward step needs a report from every controller and every listed broker that is not drained, and none may be over an hour behind.
There is no `--force`: the operator corrects the clock or starts the node, and data is only kept longer meanwhile. A fenced broker leaves the list after five minutes.

**Script.** `maintenance/confirm-time-accepts-half-of-clocks.py` held in 3 of 3 runs.
