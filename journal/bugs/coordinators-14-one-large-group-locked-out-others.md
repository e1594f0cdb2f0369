# coordinators-14: one large group locked out the others of its partition

**Found by** the independent test of the coordinators. After one group had stored 63 MiB, a small group could not join, add an offset or lengthen its metadata by a byte.

**Cause.** The reserves depended only on the request's size, and a classic group's record was never charged.

**Fix.** Small groups count their reserves from their own total when the limit was reached (`SmallGroupReserve`). The leader's SyncGroup and a static member's replacement are charged with
the growth of the record, and a known member's JoinGroup is no longer refused by this limit. Longer metadata of existing offsets has a reserve of 1/8.

A fixed, higher reserve for small groups was rejected: many of them would use it up, and then block the joins of large groups.

**Cost.** A partition can reach 72 MiB. A classic group that would take its partition above 57 MiB cannot grow. Longer metadata is still refused once its reserve is used.

**Test.** `GroupLimitTest.admitsASmallGroupAfterALargeOneHasUsedTheReservesOfItsPartition`.
