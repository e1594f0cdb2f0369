# guards-10: waiting Metadata responses exhaust the heap

**Found by** the independent test of the limits. With 40,500 partitions, 3,000 connections asked for all topics with their authorized
operations and did not read. The broker ended with `OutOfMemoryError`.

**Cause.** The handler copied each topic's cached encoding to set the operations, before the response waited for its memory.

**Fix.** The encoder sets them, once the memory is granted. A waiting response for all topics keeps one bit for each topic, also if ACLs
hide some. One for named topics keeps a reference for each name in its request.

**Cost.** Such a response looks each topic up twice: for its size, and for its bytes.

**Tests.** `MetadataOperationsTest`, and `findings/guards/metadata-burst-exhausts-heap.py`.
