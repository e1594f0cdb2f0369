# control-2: a timed-out config change still undid later ones

**Found by** the independent check of the fix of [record-6](record-6-fenced-broker-applied-old-config-change.md). During a cut of 4 s, librdkafka timed out a change to `retention.ms=1000`.
Two later changes succeeded at another broker. After the cut, the first one took effect, and 100 of 100 later records were deleted.

**Cause.** That fix assumed that a client closes its connection when it gives up. librdkafka does not, so the request adopted the version that it read after the cut.

**Fix.** `ChangeSubmitter` adopts a newer version only in a request's first second. After that, a change to the resource is a conflict, and the client gets the retriable `NOT_CONTROLLER`.

**Cost.** A request that waits over a second fails if another changes its resource, or if the controller restarts from a newer snapshot meanwhile.

**What remains.** The protocol gives no order to a request that is delayed before a broker reads it, or whose client gives up within a second.

**Test.** `StaleAdminRequestTest.keepsALaterChangeWhenARequestHasWaitedOnAnOpenConnection`.
