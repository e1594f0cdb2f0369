# digests-4: running brokers lose the quorum if the remaining controller was not the first

**State:** open. Not tried: see [digests-4](digests-4-running-brokers-lose-quorum-if-remaining.md) and [digests-5](digests-5-describequorum-times-out-once-all-configured.md).
**Expected-to-fail test:** `findings/digests/second_controller_remains.py`, `findings/digests/describe_grown_quorum.py`

**Found by** the independent check of the fix of [followup-2](followup-2-running-brokers-never-reached-added-controllers.md), of which it is a remainder. The lists were A,B,C, then B, then B,D,E.

**Cause.** `SuccessorAddresses` compares addresses by node id, and B's has changed.

**Not fixed,** and no change was tried. Matching at any index would let one wrong address, of another cluster's only controller, replace a right one.

**Test.** `findings/digests/second_controller_remains.py` is expected to fail.
