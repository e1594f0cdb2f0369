# routing-7: consumers with a home exceed their quota

**State:** fixed.
**Test:** `ForwardedTrafficTest.withholdsTheRecordsOfAWaitingFetchOnceTheQuotaIsUsedUp`

**Found by** an independent tester of 0.4.0. 40 consumers that waited at a tail got 3.9 to 5.4 times their quota, against 1.3 times at the owner.

**Cause.** The home checked the quota only when a Fetch arrived, so all waiting requests got the next records.

**Fix.** It checks the quota again before the response, and withholds the records.

**Script.** `routing/home-consumer-quota.py` of the bug reports held in one run, with 1.3 times the quota.
