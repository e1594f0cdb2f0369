# guards-3: Accepted topics kept every broker from starting

**State:** open.
**Expected-to-fail test:** `CommandAdmissionTest.sendsStoredTopicsThatExceedAnRpcMessageWithoutPadding`

Found by the independent test of the limits. After 9,000 topics with 16,000 characters of configs each, no restarted broker
became ready.

Cause: The full update is one RPC message of at most 128 MiB, and only single topics had a size limit.

Fix: An update whose topics exceed 80 MiB has values without padding and empty lists of throttled replicas, so such a cluster
starts with the same effective settings. The leader admits no growth beyond 64 MiB, counting the copies of the defaults and
the unapplied commands. Pages would have changed the protocol.

Cost: the new limit. Above 80 MiB, DescribeConfigs may show the shortened values, which `status` reports. A stored state that
exceeds a message even without padding, which takes about 100,000 topics with over 30 configs each, still does not load.

Tests: `CommandAdmissionTest.sendsAndShrinksStoredTopicsThatExceedAnRpcMessage` and
`limitsTheSizeOfAllTopicsIncludingUnappliedOnes`.

`CommandAdmissionTest.sendsStoredTopicsThatExceedAnRpcMessageWithoutPadding` shows a remaining case, and is expected to fail.
