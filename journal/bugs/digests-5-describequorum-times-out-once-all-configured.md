# digests-5: DescribeQuorum times out once all configured controllers are down

**State:** open. Not tried: see [digests-4](digests-4-running-brokers-lose-quorum-if-remaining.md) and [digests-5](digests-5-describequorum-times-out-once-all-configured.md).
**Expected-to-fail test:** `findings/digests/second_controller_remains.py`, `findings/digests/describe_grown_quorum.py`

**Found by** the independent check of the fix of [followup-2](followup-2-running-brokers-never-reached-added-controllers.md), which did not cause it. The quorum had grown from one controller to three, and the first was killed.

**Cause.** `DescribeQuorumHandler` asks only the configured addresses for the current ones.

**Not fixed,** and no change was tried. It could take the addresses that the broker's controller client has learned.

**Test.** `findings/digests/describe_grown_quorum.py` is expected to fail.
