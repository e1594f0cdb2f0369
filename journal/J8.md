# J8: a replay raised the producers' p99 above 20 ms

**Found by** the replay benchmark: 15.9, 20.4 and 27.9 ms, against 14 to 17 ms without a replay.

**Cause,** by reading. The limit on replays rose by 63% a second until over 1% of the Produce requests were delayed, and fell only in proportion
to the excess, so it settled where it raised the p99. It also sees only the latency inside the broker, and not the time for
which a request waits in its socket while the network thread sends cold records.

**Attempt.** Beside producers, the limit rises by 10% a second, to at most twice `history.read.min.bytes.per.second`. Any
100 ms in which over 1% of the requests are delayed halve it. The minimum stays at 96 MiB/s, because lagging consumers must
outpace the producers even if a slow volume is what delays those.

**Cost.** A broker that has producers replays at most 192 MiB/s by default, instead of 1 GiB/s.

**Test.** `ReadBackoffTest` expects the new rates, and fails with the earlier limit.
