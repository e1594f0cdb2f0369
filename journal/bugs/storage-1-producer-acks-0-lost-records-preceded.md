# storage-1: a producer with acks=0 lost the records that preceded its close

**Found by** the independent test of storage. A librdkafka producer with `acks=0` and gzip or zstd flushed and closed, and
none of its 4,000 records was stored. Kafka stored all of them.

**Cause.** The close of a channel cancelled every request of its connection: the one that a worker was validating, those
that waited for the log, and those still in the input. That is right for a client that retries on another connection, but a
client with `acks=0` never retries.

**Fix.** After a close for any reason but a malformed or failed request, `Connection` cancels only the other requests. It goes
on with the complete `acks=0` requests in order, under the client's quota, and on the isolation loop if they need it.
Half-closed channels were rejected: admin requests depend on the close to cancel them, and a reset is not a half-close.

**Cost.** No connection limit counts a closed connection, so its requests are charged to a further budget of
`kafka.request.memory.bytes`. A connection that closes while that budget is exhausted loses its requests, and the broker logs it.

**Test.** `ClosedConnectionTest`.
