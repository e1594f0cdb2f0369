# digests-5: DescribeQuorum times out once all configured controllers are down

**Found by** the independent check of the fix of [followup-2](followup-2.md), which did not cause it. The quorum had grown from one controller to three, and the first was killed.

**Cause.** `DescribeQuorumHandler` asks only the configured addresses for the current ones.

**Not fixed,** and no change was tried. It could take the addresses that the broker's controller client has learned.

**Test.** `findings/digests/describe_grown_quorum.py` is expected to fail.
