# home-exit-response: a response during a home's exit discarded `acks=0` batches

**State:** fixed.
**Test:** `HomeExitTest`, with a pending response and without TLS

**Found by** a review of the fix of [homes-1](homes-1-kafkajs-loses-records-before-finish-upgrade.md), and confirmed by that test. It was not seen with a real client.

**Cause.** An exiting home shuts down its own direction of an `acks=0` connection, and reads on. If an earlier request, such as Metadata, was answered after that,
`DirectSocket.sendBytes` failed with `EPIPE`. The connection then closed, with the batches that were still in the socket.

**Fix.** After the shutdown, a response goes to Netty, which fails the write and leaves the input open. The client repeats that request at its next home.

**Wrong guess.** The review also suspected TLS. Those connections always write through Netty, and both TLS cases of the test passed without the fix.

**Cost.** None.
