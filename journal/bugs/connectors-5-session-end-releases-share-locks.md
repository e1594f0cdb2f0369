# connectors-5: a SASL session's end takes a share worker's locks

**State:** fixed.
**Test:** `ConnectionAccessTest.keepsTheIdleConnectionOfAShareConsumerUntilItsNextRequest`

**Found by** an independent tester. A worker that took 25 s for a record, with sessions of 20 s, got that record five times, up to the delivery limit.

**Cause.** The broker closed the idle connection at the session's end, which releases the locks of its share sessions. Java authenticates again only before a request.

**Fix.** A connection that has opened a share session stays open, and must authenticate before its next request, as on Kafka.

**Script.** The tester's `token-expiry-releases-share-locks.py` held in one run.
