# operator-17: records that 0.1.0 deleted were not erased after the upgrade

**Found by** the independent test of the operator's tools. A deleted topic's record was still stored after three deadlines.

**Cause.** Release 0.1.0 did not count released bytes. The upgrade compared the objects of existing usage tables with the index, but
neither staged objects nor those of a shard without a table.

**Fix.** No entry names its release, but every writer of 0.1.0 has ended. A staged object of a former writer is therefore merged again
once its erasure would be due. Any other object of such a writer gets one released byte when it enters a usage table. The erasure job then compares it
with the index, and removes only blocks without a reference.

**Rejected.** Marking the entries while version 1 is loaded would change the effect of stored commands, and would miss clusters that have
already run `8f42828f`.

**Cost.** After a broker's restart, its staged objects are rewritten once, and the footers of its objects that no table lists yet are read once.

**Limit**, by reading. An object that `8f42828f` has already moved into a usage table without a mark is compared only at its next release.

**Test.** `ErasureTest.erasesBlocksWhoseReleaseWasNotCounted` failed in all three cases before the fix.
