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

**After an upgrade through `8f42828f`,** such an object may already be in a usage table without a mark. A table now says whether its rows count every release, by
a padded first varint that `8f42828f` reads as the same value. A flag in the shard's header would have changed the effect of a command. The first update of a table
without the padding marks every row, and a quiet shard is updated once after its table's writer has ended.

**Cost.** After the upgrade from `8f42828f`, the footer of every object is read once, in about four requests. A quiet shard's root is rewritten once after its writer ends.

**Tests.** `ErasureTest.erasesBlocksWhoseReleaseWasNotCounted` failed in all three cases before the first fix, and
`erasesUncountedBlocksOfAnObjectThatIsAlreadyInAUsageTable` before the second.
