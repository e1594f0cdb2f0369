# isolation-1: KafkaJS delivered aborted records after a key of four zero bytes

**Found by** the independent test of isolation. A default consumer received 10 of 10 aborted records.

**Cause.** `filterAbortedMessages.js` of KafkaJS 2.2.4 takes any record with that key for the abort marker, without checking the control flag.

**Fix** (`AbortedBatchReplacer`). In a `read_committed` Fetch of KafkaJS's form, each aborted batch becomes a batch of the same producer and offsets with one
record that has no key. That is a valid result of compaction, so another client with this form of Fetch discards it too. Omitting or emptying the batch would
stall KafkaJS, which advances only by records. Searching for the key would need decompression on a network thread.

**Cost.** Such a response copies its committed batches below 16 KiB also after a cold read. Quotas and metrics count the stored sizes. Other responses are unchanged.

**What remains.** KafkaJS before 2.0 was not run. A version that fetches on a connection with ApiVersions is not recognized.

**Test.** `KafkaJsAbortTest`, with the real client, from the hot cache and from objects. It fails without the fix.
