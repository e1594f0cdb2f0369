# J16: a bulk read got a healthy broker evacuated

**Found by** a takeover benchmark on separate machines, once, while a lone consumer read 2 GB and no producer ran.

**Cause.** Without a producer, only the comparison of client round trips could apply. A bulk transfer fills the queue of its slowest
link, which raises its own round-trip time, while the same host's idle paths to other brokers stay fast.
`findings/limits/bulk_read_evacuates_broker.py` shows that evacuation on `8f42828f`. The original run's TCP statistics were not recorded,
so its cause is inferred.

**Fix.** `ClientPathSampler` omits a host's round-trip time for 10 s after one of its connections carried 1 MB/s at a round trip of 50 ms or more.
Retransmission timeouts and unanswered probes still count.

**Cost.** A slow path that sustains that rate is no symptom.

**Test.** `ClientPathSamplerTest.omitsTheRoundTripThatABulkTransferCauses`.
