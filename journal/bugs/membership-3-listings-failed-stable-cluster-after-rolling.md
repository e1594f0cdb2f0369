# membership-3: listings failed on a stable cluster after a rolling restart

**Found by** the independent check of the fixes for groups. About 15 s after the last restart, new clients got `NOT_COORDINATOR` for 3 s if the same host had listed before it.

**Cause.** The fix of [listener-2](listener-2-listing-omitted-groups-after-broker-pause.md) treated every listing as possibly incomplete for 60 s, also one that all brokers had answered.

**Fix.** One second after its answer, an owner confirms it to the other brokers, unless that client has sent another request. The delay lets the response leave the process.
A receiver then forgets that the listing depends on that owner, if the owner is not fenced and its own answer is at least 500 ms old (`ListingGuard.confirmListing`).

**Cost.** One small RPC from each owner to each other broker, at most once a second for a client.

**What remains.** The 3 s of errors still follow a listing that the client abandoned, that ended under 1 s before the owner stopped, or that another broker answered over 500 ms after the owner.
Conversely, a confirmation also covers a second listing that starts within 500 ms of the first and does not reach the running owner before that confirmation.

**Test.** `GroupCoordinatorTest.answersAfterARestartIfThePreviousListingWasComplete`.
