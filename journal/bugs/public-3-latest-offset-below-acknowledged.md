# public-3: the latest offset is below an acknowledged one

**State:** fixed.
**Test:** `LinkFailureTest.aRelayedWriteIsAcknowledgedOnlyWithItsCopyAndRefusedDuringABacklog`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** During a backlog, offset 3,000 was acknowledged, and the latest offset was 99.

**Cause.** The relay acknowledged ahead of the copy.

**Fix.** That of [unlisted-1](unlisted-1-forced-promotion-loses-relayed-writes.md).

**Script.** `public/end-offset-below-acknowledged` of the bug reports is now inconclusive, because its write is refused. The test replaces it.
