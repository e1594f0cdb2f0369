# routing-4: a deleted password still deletes topics through a reader

**State:** fixed.
**Test:** `StaleViewGuardTest.refusesTheChangesOfAReaderThatMayHaveMissedARevocation`

**Found by** the tester of routing, on `d57fd0fe`.

A reader had lost its controllers. 30 s after the deletion of its password, a connected user created and deleted topics through it.

**Cause.** Only the reader checks credentials. Fetch, Produce and the routed APIs required a confirmed view, but the three administrative APIs did not.

**Fix.** `StaleViewGuard` covers them on a reader, and closes the connection. `routing/reader-revoked-password.py` of the bug reports holds.
