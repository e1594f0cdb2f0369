# tunnels-2: slow consumers with a home stop that home's tail consumers

**State:** fixed.
**Test:** `ResponseMemoryTest.keepsMemoryForAFastClientWhileSlowOnesWait`

**Found by** an independent tester. Beside 200 slow consumers, a tail consumer got 4 of 90 batches, and leader errors.

**Cause.** Any tunnel could take freed memory for forwarded responses, and the slow clients held it for seconds.

**Fix.** That memory has the same reserves for fast clients as a broker's own responses.

**Script.** The tester's `slow-homed-consumers-delay-tail.py` held in one run: 90 of 90 batches, within 1.0 s. The slow consumers had 33 disconnections in it.
