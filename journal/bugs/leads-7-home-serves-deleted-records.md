# leads-7: a home serves deleted records

**State:** fixed.
**Test:** `FetchForwarderTest.servesNoRecordThatWasDeletedBeforeTheRequest`

**Found by** an independent tester of 0.4.0. A Fetch 0.3 s after a successful DeleteRecords got the deleted record in 20 of 20 rounds.

**Cause.** The home kept an owner's response for up to 1 s, for the client's next request.

**Fix.** It keeps nothing between requests. [The design](../decisions/fresh-fetch-offsets.md) has the options.

**Script.** `leads/home-serves-deleted-records.py` of the bug reports held in 2 of 2 runs.
