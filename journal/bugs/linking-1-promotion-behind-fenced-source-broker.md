# linking-1: a promotion loses records behind a fenced source broker

**State:** fixed.
**Test:** `LinkFailureTest.theCopyLeavesALeaderThatHasLostItsController`, `SourceTopicClientTest`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** A Kafka broker loses only its controller connection. The link reported no lag, and a promotion lacked 1,000 of 1,100 records.

**Cause.** The link changed brokers only after an error. A fenced broker keeps naming itself as the leader.

**Fix.** Metadata goes to the brokers in turn, and the copy keeps each partition's highest epoch. An end counts only if every advertised replica answers and none knows a later epoch. A partition without such an end raises the alert.

**Script.** `linking/fenced-source-broker.py` of the bug reports held in 3 of 3 runs.
