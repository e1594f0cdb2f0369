# integrations-2: a reader without a route to the bucket or the brokers kept its partitions

**State:** fixed.
**Test:** `ReachabilityMonitorTest`, `ReaderRegistryTest.listsAnImpairedReaderOnlyWhileNoOtherIsIntact`

**Found by** a tester. With one of two readers cut from the object store or the broker, a consumer got 320 of 640 records, while `status --check` and the reader's `/health` passed.

**Cause.** A reader stayed listed while it reached the controller leader and the store denied it nothing.

**Fix.** It probes each running broker and each endpoint every 2 s, and reports those that have missed eight probes. The leader omits it from the list while another reader reports none, and `status` names it in any case.
Letting the reader leave by itself was rejected: in an outage of the store all would leave, although they still serve the tails. So was counting only the failures of consumers' reads, which end once it has left.

**Cost.** One GET for each endpoint and one call of each broker every 2 s, and two appended components of the readers' messages.

In one run of the tester's script with the store's cut, all 640 records were read, and the check and `/health` failed.
