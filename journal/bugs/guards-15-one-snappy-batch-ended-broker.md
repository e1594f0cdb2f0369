# guards-15 (core-5): one Snappy batch ended a broker

**Found by** the independent tests of limits and of the data path. A batch of 25 MB that was one Snappy block of 531 MB exhausted the heap.

**Cause.** The Snappy library allocates a block whole, before `produce.decompressed.max.bytes` counts a byte, and up to eight workers did so at once.

**Fix.** `Decompressor` refuses a block above an eighth of the heap, or above 64 MiB if that is more, with `MESSAGE_TOO_LARGE`. One worker at a
time decompresses blocks above 4 MiB. A network loop never waits for that turn, because its 64 KiB of input yield at most 1.4 MiB.

**Cost.** Large blocks are validated serially. Below 6 GiB of memory, a broker refuses some blocks under 256 MiB that it used to accept if its heap had room.

**Test.** `DataPathLimitsTest.answersConcurrentBatchesThatAreOneLargeSnappyBlock`.
