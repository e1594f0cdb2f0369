# routing-6: a frozen owner loses the `acks=0` records of a client that has disconnected

**State:** fixed.
**Test:** `LateWriteTest.failsTheBatchOfADisconnectedClientOnceItsOwnerIsFenced`

**Found by** the tester of routing, on `d57fd0fe`.

KafkaJS sent 20 records and disconnected before their frozen owner was taken over. All were lost.

**Cause.** The home found tunnels through their clients, so it did not close this one at the fence. It timed out after the batches' deadline.

**Fix.** Each forwarding loop lists its open tunnels. `routing/closed-client-frozen-owner.py` of the bug reports holds.
