# J52: the fast-exit child could outlive its broker

**Found by** reading. It never showed in a run.

**Cause.** The child had a copy of the listener on which its connection was pending. If the broker died before it accepted that connection, nothing closed it.

**Fix.** The connection is a socket pair. The thread that starts the child first takes its own descriptor table without the broker's end
(`close_range` with `CLOSE_RANGE_UNSHARE`), so the child never has that end. Container profiles refuse `unshare`, which would do the same.

**Cost.** Before Linux 5.9 the broker logs a warning and runs without the child.

**Test.** `AddressSpaceHolderTest.holdsOnlyItsOwnEndOfTheConnection`, which fails without the fix.
