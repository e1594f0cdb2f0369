# newcomer-4: stopping all brokers took 120 s

**State:** fixed.

**Test:** `BrokerRetirementTest.stopsOnceTheLastTargetOfItsDrainHasLeft`.

**Found by** the tester who followed the manual as a new user.

**Cause.** Only the last broker's drain was refused. The others kept waiting for it as their target.

**Fix.** A stopping broker exits once no broker is active, the condition under which a new drain is refused.

**Script.** `newcomer/stop-all-machines.py` held in 1 of 1 runs.
