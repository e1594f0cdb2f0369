# connectors-4: listings omitted groups and transactions during a scale-in

**Found by** the independent test of clients and connectors. Two of about 900 successful listings had 65 to 70 of 100 entries, in both runs.

**Cause.** A client merges the listings of all brokers. The source of a move refuses while it is paused and has nothing when the client retries, and the target
answered without the partitions that it was about to receive.

**Fix.** A broker answers the retriable `COORDINATOR_LOAD_IN_PROGRESS` if a coordinator partition that it has not listed has arrived or is moving
(`ShardTable.requireCompleteListing`). The script then had no incomplete listing in 2,858, in three runs.

**What remains.** As on Kafka, the protocol has no snapshot across brokers. A client that asks the target before it learns of a move, and the source afterwards, still missed the partition, until [pipelines-5](pipelines-5-listings-omitted-groups-transactions-scale-out.md).

**Test.** `GroupCoordinatorTest.refusesAListingWhileACoordinatorMovesToItsBroker`.
