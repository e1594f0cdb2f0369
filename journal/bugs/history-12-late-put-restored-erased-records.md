# history-12: a late PUT restored erased records

**Found by** the independent test of the history. A proxy delayed the first attempt of an upload until erasure had rewritten the
object. The deleted record was then in the bucket permanently, and no check reported it.

**Cause.** The PUT of a new object had no precondition.

**Fix.** The first attempt has `If-None-Match: *`. A retry reads the key's ETag, and uses `If-Match` if it gets one. Erasure changes
the ETag, so no late attempt can undo it. One that arrives after the object's deletion creates an orphan, which the next orphan
scan deletes within half of the erase deadline.

**Rejected.** Taking 412 for success would save the second upload, but would commit content that no response has confirmed: a
wrong 412, or a key that a discarded controller state had used. The WAL would then be freed.

**Cost.** One GET of one byte for each repeated PUT.

**Tests.** `ErasureTest.refusesALatePutOfAnUploadAfterAnErasure` failed before the fix.
`RequestErrorTest.commitsNoOtherContentThatItsKeyAlreadyHas` excludes the rejected design.
