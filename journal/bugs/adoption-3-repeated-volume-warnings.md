# adoption-3: failed volume calls flooded the controller's log

**State:** fixed.
**Test:** none asserts the log's rate. `WalRedundancyTest.replacesNoWalUntilAServiceReturnsAndThenAllWithinAMinute` checks that the deferred deletions complete.

A dead volume service caused 171 `DETACH ... failed` warnings in 30 s. The leader now makes no cleanup call to a service that does
not answer its listing, and logs one failure of each action in 30 s, with the count since the last.
