# leads-9: an upgrade set the expiry time to 1970

**State:** fixed.

**Test:** `ClockAgreementTest.startsAtTheClocksIfNoJobRanBeforeTheUpgrade`.

**Found by** the tester of untried leads.

**Cause.** A 0.3.0 cluster that had run no maintenance job had a latest job time of 0, which counted as a time.

**Fix.** It counts as unknown, so the time starts at the clocks, as in a new cluster.

**Script.** `leads/upgrade-stops-retention.py` held in 1 of 1 runs.
