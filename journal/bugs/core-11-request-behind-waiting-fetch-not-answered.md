# core-11: a request behind a waiting Fetch was not answered while its connection was due to move

**Found by** the independent test of the data path. Metadata behind a waiting Fetch was answered after 22 s, on a connection that was due to
leave the isolation loop.

**Cause.** A connection that was due to move did not examine its input, so it never ended the Fetch's wait.

**Fix.** `Connection.prepareStart` ends the wait as soon as the next request's API is known, before it considers the move.

**Cost.** None.

**Test.** `ConnectionMemoryTest.endsTheWaitOfAFetchWhileItsConnectionIsDueToMove`.
