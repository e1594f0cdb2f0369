# saturation-3: A slow handler never receives a cold partition

**State:** fixed.
**Test:** `ColdFetchTest.servesAColdPartitionBesideAHotOneInTheFirstResponseToASlowClient`

**Found by** a tester of `d57fd0fe`. A KafkaJS consumer whose handler took 12 s received 0 of 1,000 old records beside a live partition.

**Cause.** A response does not wait for a cold read while another partition has records, and the result expired after 10 s, before the next request.

**Fix.** A request that comes over 1 s after the previous response waits for its cold reads, for a quarter of that interval and at most `max.wait.ms`. This needs no record of what expired.

**Script.** `saturation/cold-partition-starvation.py` of the bug reports: held in 3 of 3 runs.
