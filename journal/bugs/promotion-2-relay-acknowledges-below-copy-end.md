# promotion-2: a relayed write is acknowledged at an offset that has another record in the copy

**State:** fixed.
**Test:** `LinkFailureTest.aBatchAtAnOffsetThatTheCopyAlreadyHasIsNotAcknowledged`

**Found by:** A new tester of the fixes to links.

**Trigger.** The source loses its tail, and stores 10 relayed records below the copy's end. They were acknowledged, and were absent after `--force`.

**Cause.** The copy's end counted as proof. The first fix of `linking-9` compared only batches that were copied after the source's response.

**Fix.** An offset below the copy's end from before the relay needs the batch's sequences in the copy. Any other is compared with the headers that have been copied since, up to the last 4,096.

**Script.** The tester's script held in its one rerun.
