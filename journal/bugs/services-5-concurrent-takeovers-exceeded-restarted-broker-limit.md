# services-5: concurrent takeovers exceeded a restarted broker's limit together

- **Found by** the independent check of the volume fixes (`STOP_SIGNAL=SIGKILL findings/services/restart_after_graceful_stop.py`).
- **Symptom:** after a kill of seven brokers on a loaded host, one led 2,750 to 3,500 of 3,500 partitions.
- **Cause:** `TakeoverPlanner` read each target's load from the state. While a `BeginHandoffs` was uncommitted, the plans of other sources used the same free count.
- **Fix:** a plan adds the moves of the pending commands to their targets' load, and subtracts them from their free count.
- **Cost:** each plan iterates over the pending moves.
- **Test:** `TakeoverSchedulingTest.limitsARestartedFleetWhileCommitsAreSlow`.
