# storage-5: slow consumers with small fetches ended the broker

**Found by** the independent test of the storage. 64 slow consumers with `max.partition.fetch.bytes=16384` exhausted the direct memory.

**Cause.** An unsent result was a slice that retained its whole extent of 1 MiB, and only the slice was charged.

**Fix.** `BatchReader` copies a slice of less than seven eighths of its extent. The same kind of uncharged memory was in
`DeliveryQueue`, which kept the result of a cancelled read until its turn. It now releases it at once.

**Cost.** One copy of such a result, on the history's thread.

**Test.** `ColdReadTest.retainsNoWholeExtentForASmallResult` failed before the fix.
