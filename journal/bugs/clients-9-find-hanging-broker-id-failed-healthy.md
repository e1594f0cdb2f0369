# clients-9: `find-hanging --broker-id` failed on a healthy cluster

**Found by** the independent test of clients, on a topic with a replication factor of 3.

**Cause.** The tool sends DescribeProducers for every partition that lists the broker as a replica. Kafka's followers answer it, and here only the owner did.

**Fix.** A reported replica asks the owner. That costs one call for each partition, and still fails while the owner runs the previous release.

**Test.** `TransactionTest.describesProducersOnEveryReportedReplica`.
