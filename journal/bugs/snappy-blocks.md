# Searches, rewrites and previews allocated a stored Snappy block whole

**Found by** the review of the causes of [core-2](core-2-timestamp-lookup-record-many-headers-ended.md), by reading. A timestamp search in a block of 32 MiB then allocated 38 MB
in a unit test. No failure of a running node has been reproduced.

**Cause.** The Snappy library decompresses a block at once, and a block may be a whole batch of up to 256 MiB. Each search thread, history
worker and console request could hold one.

**Fix.** `RecordStreams` gives blocks above 4 MiB to `SnappyBlockReader`. A first pass finds the longest copy distance, and the second
retains only that much output: at most 64 KiB with the reference compressor. The format allows any distance, so one stream of a process
at a time gets a window above 4 MiB, and the console refuses one above 16 MiB.

**Cost.** Large blocks are decompressed byte by byte in Java; the speed was not measured. One search or rewrite of a block with distant
copies can still allocate nearly the block's size, beside the one large block that Produce validates.

**Tests.** `LargeSnappyBlockTest.searchesABlockWithoutAllocatingIt` failed before the fix. The class also compares the decoder with the library.
