# confirmations-2: a forwarded commit of a closed connection can follow a later commit

**State:** open. No fix has been tried, and it has no expected-to-fail test.

**Found by** [an independent test](../reports/confirmations-last-fixes.md). A client sends a commit through another broker or a reader, and closes without reading the response.
A commit on a new connection 2 ms later is acknowledged, and then undone, in 100 of 100 groups; with 0.4.0, in 10 to 12. At 10 ms it is at most 5 of 50, and at 50 ms none.

Without a hop it never showed, so the hop adds a behavior that a direct connection lacks.

**Cause.** Not traced. The likely one is that a forwarded write takes [one more round trip](../decisions/late-forwarded-writes.md), and is completed after its client's close since
[tunnels-1](tunnels-1-commit-before-disconnect-is-dropped.md). A fix must keep that commit, and goes through the forwarding model first.
