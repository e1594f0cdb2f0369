# record-11: a broker that was cut off between two requests was not evacuated

**Found by** the independent check of recorded requests. 32 of 96 partitions acknowledged nothing for the 90 s observed.

**Cause.** `ClientPathSampler` saw a dead path only through retransmissions, which need a response in flight.

**Fix.** `KeepaliveProbe` makes the kernel probe up to four connections of each sampled host after a second of silence. A host is unreachable
once none has answered for 1.6 s. A connection must first have been responsive for five samples, so that a firewall which drops all probes
is no cut. Brokers also report when they last heard from each host, idle or not. `ClientPathDetector` counts an unreachable host only if another broker
has heard from it since, because brokers notice the death of a host at different times.

**The same mistake elsewhere.** While most client hosts were down, no cut from the remaining ones was detected. The wait for TCP's
backoff now applies to each host separately.

**Cost.** Up to 128 probes per second and broker. A probed connection closes after 128 s without an answer. Each sample passes over all connections.

**Tests.** `ClientPathSamplerTest`, `PartialNetworkFaultTest`, and `findings/record/cut-between-requests`, in which writes resume after 4 s.
