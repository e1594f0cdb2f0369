# record-2: `REBOOTSTRAP_REQUIRED` stops a Java producer whose bootstrap address no longer answers

**State:** open.
**Expected-to-fail test:** `BrokerDepartureTest.keepsAJavaProducerWhoseOnlyBootstrapBrokerFreezes`

**Found by** the independent test that recorded clients' requests. When a host that the producer did not use lost power, the producer sent nothing for 150 s.

**Cause.** After such a failure, every Java connection that had not fetched got the error, which makes a client forget all brokers.

**Fix.** The error goes only to a Metadata request that names a topic of which the failed broker led a partition, or which had a partition without a leader.

**Cost.** A transactional producer that shares only its coordinator with the frozen broker no longer rebootstraps, and waits for its request timeout (by reading).

**What remains.** A producer that shares a topic with the failed broker and has no working bootstrap address still stops. No request reveals
its bootstrap addresses, and without the error every such producer would wait for its request timeout. In `NetworkClient` of 4.4, the rebootstrap is
the only effect of a Metadata response that closes another broker's connection. It ignores that response's brokers, and replaces all known ones with the bootstrap addresses.
`BrokerDepartureTest.keepsAJavaProducerWhoseOnlyBootstrapBrokerFreezes` is expected to fail.

**Test.** `MetadataProtocolTest.requestsOneRebootstrapOfJavaClientsOnlyAfterBrokerFreezes`, which fails without the fix. It used to expect the error for a missing topic.
It now expects it for a topic of the frozen broker, and none for another topic or for no topic.
