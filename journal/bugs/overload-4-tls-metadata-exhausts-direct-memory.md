# overload-4: full Metadata over TLS exhausts the direct memory

**State:** fixed.
**Test:** `EncryptedResponseTest`

**Found by** an independent tester of limits, in 3 of 3 runs, and separately by a review.

**How it showed.** 3,000 slow TLS clients requested all of 40,000 partitions from a broker with 1.5 GiB. Responses took over 1 GiB of a budget of 36 MiB, and the clients of another listener got nothing for 81 s.

**Cause and fix.** Nothing waited for the copy that TLS makes of a shared response. [The entry of that response](shared-metadata-charged-for-each-connection.md#the-copy-that-tls-makes) has the fix.
In one run of the tester's script with it, responses took 18 MiB, no allocation failed, and the other listener's longest latency near the end of the load was 0.12 s.

**The close.** That run still had one warning of Netty for each closed client. TLS kept the unsent response for 3 s more, in order to send its `close_notify` behind it.
A connection with an unsent response is now closed below TLS, which frees the memory at once, as without TLS.

**Cost.** Slow TLS clients get large responses in turns, and are closed after 3 s while others wait. A fast client of the same tenant waits behind them.
