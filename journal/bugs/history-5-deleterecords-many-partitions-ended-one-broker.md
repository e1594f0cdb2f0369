# history-5: DeleteRecords in many partitions ended one broker after another

**Found by** the independent test of the history. DeleteRecords ended inside the first extent of 501 partitions of one shard. Each
broker that ran the next index update exhausted its heap.

**Cause.** The job kept every trimmed extent on the heap, and wrote them as one object at its end.

**Fix.** It trims in groups of at most an eighth of `history.object.bytes`, or one larger extent, and writes a full output between
the groups. That write is outside the handler of unreadable extents, so its failure fails the job (see [storage-4](storage-4-merge-committed-object-whose-put-failed.md)).
A trim also makes one copy less.

**Cost.** One PUT for each 32 to 48 MiB of trimmed extents.

**Test.** `ExtentTrimTest.writesTheTrimmedExtentsOfManyPartitionsInObjectsOfBoundedSize` failed before the fix.
