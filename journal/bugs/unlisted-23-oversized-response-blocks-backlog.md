# unlisted-23: a source response over 80 MiB blocks its leader's backlog

**State:** fixed.
**Test:** `LinkFailureTest.aBatchThatIsTooLargeToReadStopsOnlyItsTopic`

**Found by:** The review of the project's own files, which already admitted it.

**Cause.** It needs one batch of over 64 MiB. The client closed the connection without learning why, or which partition has the batch, and repeated the request forever.

**Fix.** The client's memory pool now refuses the size, so the failure has its cause. The fetcher then requests half of the suspect partitions at a time, until one is left. Its topic fails, as for any batch that cannot be copied.
Fetching each partition alone would take 250 ms for each idle one, and would also follow every network failure.

**Rerun.** With a record of 90 MB on Kafka 4.4, its topic had failed and the 24,000 records of another were copied 3.9 s after `link resume`.
With 0.4.0, that topic was still `MIRRORING` after 30 s, and every topic reported a closed connection. The other topic's records had been copied in that run, so it showed the endless retries but no blocked backlog.
