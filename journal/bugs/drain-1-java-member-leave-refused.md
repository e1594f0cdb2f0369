# drain-1: a draining broker refused the leave of a Java member

**State:** fixed.
**Test:** `DrainTest.cancelsADrainThatWaitsForTheObjectStore`

**Found by** the final independent check. Of 72 Java members that closed while their coordinator's broker drained, 12 stayed in their classic, KIP-848 or share
groups, and their partitions were not read for the session timeout of 45 s. Without the drain, none did. Nothing was lost.

**Cause.** A draining broker forwarded nothing for Java clients, so that they find the new coordinator before it exits. A closing member does not repeat its leave.

**Fix.** A leave is always forwarded.
