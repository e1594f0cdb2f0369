# markers-2: brod skipped records that needed a cold read

**Found by** the independent check of the filter for kafka-go. After a move, brod 4.7.2 with default settings received 1 of 2,001 records, and no error.

**Cause.** A Fetch with brod's default `min_bytes` of 0 was answered at once, so it was empty while the cold read ran. brod takes an empty response
below the last stable offset for a compacted offset, and adds 1 to its position. By reading, a paused partition, throttling and an eviction had the same effect.

**Fix.** A Fetch with a `min_bytes` of 0 that has neither records nor an error waits up to its `max_wait_ms` if one of its partitions has records
at the fetch offset. If the response is still empty and the request has brod's shape (`FetchRequest.isFromBrod`), `FetchResponseWriter` sends
`REQUEST_TIMED_OUT`. It is the only error that `brod_consumer` retries at the same offset on the same connection.

**Cost.** Such a Fetch takes as long as its cold read. One at the end of its partitions is still answered at once. The errors count in the broker's
error metrics, and brod's synchronous `fetch` returns them to its caller.

**Other clients.** The shape is Fetch 10, or 7 before brod 4.4, without a session or leader epoch and with a log start offset of -1. `min_bytes` is not part of it.

| Client | By its source |
|---|---|
| kafka-go's Reader and `Conn`, Sarama | Send a log start offset of 0 |
| kafka-go's `Client.Fetch`, librdkafka, KafkaJS, @platformatic/kafka | Support version 11 or later |
| kafka-python without fetch sessions; franz-go without them and with old `MaxVersions` | Can match, and by default retry the error without reporting it |

**Tests.** `BrodFetchTest` and `findings/markers/brod-skips-cold-records.py`.
