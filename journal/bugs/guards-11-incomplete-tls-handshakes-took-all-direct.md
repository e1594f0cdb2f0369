# guards-11: incomplete TLS handshakes took all direct memory

**Found by** the independent test of limits. 6,000 connections without a certificate each sent 114 KB of a ClientHello, and the
smallest broker ran out of direct memory and disconnected an authenticated producer.

**Cause.** The read buffers of a connection grew to 256 KiB, and the TLS handler retained one for each incomplete record. Nothing
limited the bytes of a TLS handshake, or the sum over all handshakes.

**Fix.** Until a connection has authenticated, `HandshakeInputLimiter` reads it in buffers of 2 KiB, and stops at 32 KiB while its TLS
handshake is incomplete. It does not close the connection there, because a TLS 1.3 client may send its first request while its certificate
is being verified. The timeout of 30 s closes it.

32 KiB for each of `kafka.max.connections` still exceeds the direct memory, with SASL too. The broker therefore keeps one handshake of
over 4 KiB for each 256 KiB of heap. Beyond that, it closes the oldest of the address that has the most, so no address excludes another.

**Cost.** A few more reads in each handshake.

**Test.** `ListenerGuardsTest.closesLargeIncompleteHandshakesBeyondTheirLimit`.
