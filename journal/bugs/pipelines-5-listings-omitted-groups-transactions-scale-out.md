# pipelines-5: listings omitted groups and transactions in a scale-out

**Found by** the independent test of clients and pipelines. Listings succeeded with 49 to 99 of 100 entries while a new or restarted broker received partitions.

**Cause.** The target answered just before its moves began. The sources refused until the moves had ended, and the client repeated only their requests.

**Fix.** As for [listener-2](listener-2-listing-omitted-groups-after-broker-pause.md). A source that has lost a partition since 3 s before the client's first request asks the new owner whether it has answered that client without
the partition since then. If so, or if it cannot tell, it fails the listing with `NOT_COORDINATOR`.

**Cost.** A client that lists more often than every 3 s gets errors for a few seconds after each move.

**What remains.** Requests have no id of their listing, so one that reaches the source over 3 s after the target counts as a new listing.

**Test.** `GroupCoordinatorTest.failsAListingOnlyIfTheTargetOfAMoveAnsweredBeforeIt`.
