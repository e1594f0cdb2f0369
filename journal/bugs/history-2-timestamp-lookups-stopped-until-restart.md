# history-2: timestamp lookups stopped until a restart

**Found by** the independent tests of the history and of the clients' record (as record-8). After a broker's lookups had used
8 MiB of index pages, each lookup that needed an uncached page timed out.

**Cause.** `BlockCache` charges each payload that a search gets, and only the cache of extents was told of its release.

**Fix.** `IndexReader` releases a page's charge when it has copied the page. A failed read was never charged. A second leak, found
by reading, is closed too: if a consumer's decompression failed, searches that waited for the same block were charged and then
failed. Each waiter now has its own outcome.

**Cost.** A page that only a search has read is evicted earlier.

**Test.** `TimestampLookupTest.keepsAnsweringAfterManyReadsOfIndexPages` timed out before the fix.
