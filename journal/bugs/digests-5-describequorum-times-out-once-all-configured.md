# digests-5: DescribeQuorum times out once all configured controllers are down

**State:** fixed.
**Test:** `RpcControllerClientTest.reachesAnAddedLeaderAfterTheRemainingControllerHasChangedItsNodeId`

**Found by** the independent check of the fix of [followup-2](followup-2-running-brokers-never-reached-added-controllers.md), which did not cause it. The quorum had grown from one controller to three, and the first was killed.

**Cause.** `DescribeQuorumHandler` asks only the configured addresses for the current ones.

**Fix.** It starts from the addresses that the broker's controller client has learned. The test covers only those addresses; `findings/digests/describe_grown_quorum.py` has the whole case.
