# markers-2: brod skipped records that needed a cold read

**Found by** the independent check of the filter for kafka-go. After a move, brod 4.7.2 with default settings received 1 of 2,001 records, and no error.

**Cause.** A Fetch with brod's default `min_bytes` of 0 was answered at once, so it was empty while the cold read ran. brod takes an empty response
below the last stable offset for a compacted offset, and adds 1 to its position. By reading, a paused partition, throttling and an eviction had the same effect.

**Fix.** A Fetch with a `min_bytes` of 0 that has neither records nor an error waits up to its `max_wait_ms` if one of its partitions has records
at the fetch offset. If the response is still empty and the request has brod's shape (`FetchRequest.isFromBrod`), `FetchResponseWriter` sends
`REQUEST_TIMED_OUT`. It is the only error that `brod_consumer` retries at the same offset on the same connection.

**Cost.** Such a Fetch takes as long as its cold read. One at the end of its partitions is still answered at once. The errors count in the broker's
error metrics, and brod's synchronous `fetch` returns them to its caller.

**Still open.** Requests with a `min_bytes` above 0 are unchanged, and no fix was tried for them, because kafka-go's Reader sends the same shape.
With that setting, brod skips an offset when it is throttled, when a read outlasts `max_wait_time`, and after an eviction.

**Tests.** `BrodFetchTest` and `findings/markers/brod-skips-cold-records.py`. `BrodFetchTest.sendsARetriableErrorWithMinBytes` is expected to fail.
