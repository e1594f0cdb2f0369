# core-2: a timestamp lookup in a record with many headers ended every broker

**Found by** the independent tests of the core and of the history (as history-6). One accepted record had 30 million empty headers.
A lookup exhausted its owner's heap, and the client's retries ended each next owner.

**Cause.** `RecordBatches.findOffset` used Kafka's iterator, which allocates each record's key, value and headers.

**Fix.** It uses `StreamingRecordReader`, which reads only a record's length, timestamp and offset. This covers the searches of
tails and of objects.

**Cost.** None.

[Large Snappy blocks](snappy-blocks.md) were another site of this cause.

**Test.** `TimestampLookupTest.allocatesNoHeadersOfTheSearchedRecords` failed for all five codecs before the fix, with 75 MB for
500,000 headers.
