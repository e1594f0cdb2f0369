# storage-7: the repair removed intact index pages

**Found by** the independent test of storage. A root object and the end of a leaf object were damaged. `history repair` could not
rebuild the root, and rewrote the leaf object without that root's intact pages. A consumer then stopped at offset 20 of 100, even
after both objects were restored from a replica.

**Cause.** The repair wrote only the pages that it had reached from a root. A broker then cached the new layout, and refused the
omitted blocks without loading it again. A review found a second way in: two `NoSuchKey` answers counted as damage, so failed
requests alone made the repair overwrite intact root objects. Its handler of damage also covered its PUT.

**Fix.**

- A rebuilt leaf object keeps all other stored bytes at their positions, and their footer entries if the footer is readable.
- Before any write, the repair confirms all damage: a listing omits the key, or two equal reads of the whole object lack the block.
  A missing object is written with `If-None-Match`. So a usage table is replaced only if it is really damaged, and a repair that is
  interrupted before its commit can be run again.
- A page's encoded size is checked before its references enter a rebuilt usage table. A failed write fails the repair.
- A reader loads the layout again before it reports a block as erased.

**Cost.** Two listings and four reads of each damaged object, and one or two more GETs for a read of an erased block.

**Tests.** In `IndexRepairTest`, these failed before the fix: `retainsTheLeafPagesOfARootThatItCannotRebuild`,
`overwritesNoObjectThatOnlyFailedRequestsReportAsMissing` and `readsABlockAgainOnceItsObjectIsRestoredWithoutTheHole`.
