# notice-1: A reader loses a consumer's notice to refresh its metadata

**State:** fixed.
**Test:** `ReaderTest.deliversANoticeToRefreshMetadataInAResponseThatWaitsForAnotherOwner`

**Found by** `ReaderClusterTest`, which twice timed out on busy cores while it waited for a consumer to use a new reader. No record was lost.

**Cause.** The notice is an error of one partition. A reader's response waits for the polls of all its owners, so the first partition to be ready consumed the notice, and the next evaluation reset its error.
The simulation shows this. That it caused the two timeouts is inferred, since the logs do not show notices.

**Fix.** The request remembers which partition carries the notice.
