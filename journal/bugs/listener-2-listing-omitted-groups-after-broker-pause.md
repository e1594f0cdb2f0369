# listener-2: a listing omitted groups after a broker's pause

**State:** client defect. The omitted groups are fixed; `Unexpected key set` remains.
**Expected-to-fail test:** `BrokerDepartureTest.listsTransactionsForTheFirstTimeAfterABrokerHasJoined`

**Found by** the independent test of the listener. After 3 of 6 pauses, `listGroups().all()` returned 50 to 70 of 100 groups.

**Cause.** The other brokers answered before the takeover. The client repeated only the request to the paused broker, which then had no groups. A kill and a
restart had the same effect. Brokers also answered while a coordinator partition had no leader.

**Fix.** A broker answers `COORDINATOR_LOAD_IN_PROGRESS` while any partition of the topic has no leader (`ShardTable`). For 60 s, the Java client's timeout, it
remembers to which registrations it left the other partitions of each client's listing. A broker that has just registered asks the owners about that, and
answers `NOT_COORDINATOR` if the client relied on its predecessor (`ListingGuard`). The Java client fails the whole listing on that error. A listing that has
waited fails in the same way if an owner has registered since, because the client does not ask that broker. ListTransactions uses the same code.

A fixed time of errors after a fence was rejected: a restarted process does not know of the fence, and errors after every start would fail listings in each scale-out.

**Cost.** A client with an [unconfirmed](membership-3-listings-failed-stable-cluster-after-rolling.md) listing within 60 s before a broker's return gets errors for up to 3 s, even if its listing is new. Listings time out while a coordinator is offline.

**What remains.** Brokers of the previous release record nothing, and a listing that lasts over 60 s is not covered. The race in a planned move is in [pipelines-5](pipelines-5-listings-omitted-groups-transactions-scale-out.md).

**Tests.** `GroupCoordinatorTest.failsAListingThatSpansATakeover` and `refusesAListingWhileACoordinatorPartitionHasNoLeader`.

## `Unexpected key set` in `listTransactions()`

**Cause.** Java 4.4 repeats a lookup if its target is not among the client's cached brokers (`handleNodeUnavailable`), and `AllBrokersStrategy` throws on that. The listing
takes its targets from a Metadata response that does not update the cache. So the first listing after a scale-out failed, until the cache's refresh after 5 minutes.

**Partial fix.** When a broker joins, the others close each idle connection on which Java 4.4 has sent ListTransactions, and the client refreshes its cache (`JoinedBrokerNotice`).

**Why the rest is open.** A client's first listing, and one within about 2 s of the change, still fail. The lookup and the refresh are the same request, so a broker cannot answer the
refresh first. Omitting the new broker from both would make the listing incomplete without an error.

**Tests.** `BrokerDepartureTest.listsTransactionsAfterABrokerHasJoined` fails without the fix. `listsTransactionsForTheFirstTimeAfterABrokerHasJoined` is expected to fail.

Forwarding cannot help: the client throws before it sends a request, after any join and without any move. It was not run on Kafka.
