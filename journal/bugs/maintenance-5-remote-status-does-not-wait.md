# maintenance-5, newcomer-5: a remote `status --wait` did not wait for a leader

**State:** fixed.

**Test:** `StatusCommandTest`.

**Found by** the tester of the operator's tools, and the tester who followed the manual as a new user.

**Cause.** The remote collector throws without a leader, and the loop did not catch that.

**Fix.** `StatusCommand.waitForHealthyReport` repeats it until the timeout.

**Script.** `maintenance/remote-status-does-not-wait.py` and `newcomer/status-wait.py` each held in 1 of 1 runs.
