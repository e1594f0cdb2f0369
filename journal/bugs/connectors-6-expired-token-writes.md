# connectors-6: an expired token writes records

**State:** fixed.
**Test:** `SaslSessionTest`

**Found by** an independent tester. A token that had expired 20 s earlier stored 897 of 1,000 records that directly followed the authentication.

**Cause.** The validator allows 30 s of clock skew, and such a token got a session of 1 ms. A closed connection also kept processing its buffered `acks=0` requests.

**Fix.** Such a session has already ended, and every request checks that before it starts.

**Script.** The tester's `expired-token-writes.py` held in one run.
