# J4: a Java Admin client completed no call for 120 s

**State:** open. See the proof below.
**Expected-to-fail test:** `BrokerDepartureTest.releasesJavaAdminClientFromAnUnansweredHandshake`

**Found by** the aged fault test with seed 62, without a log of the client. That test now keeps the clients' logs and stacks.

**Reproduced** in 1 of 3 [runs of that seed](J39-scan-compacted-topic-lacked-key.md), again after 574 faults. During the faults, an ApiVersions request to broker 1 got no answer, and then a metadata update failed.
For 123 s the client logged no disconnect and completed no offset fetch or query, although the faults had ended and other clients continued. It resumed
when it closed that connection, 127 s after the request.

**Cause,** from that log and the source of Java 4.4. The Admin client gives ApiVersions a timeout of one hour. Without a ready connection, `leastLoadedNode` prefers
one that is in its handshake to any new one. Every metadata update and coordinator lookup therefore waited for that connection. Probably the fault had dropped the broker's close.

**No broker can fix it.** The client has no other connection in that state and opens none, so only a packet on this one releases it. A frozen or powerless host
sends none, and after packet loss the kernel's retransmission timer decides when one is sent. Neither `request.timeout.ms` nor
`socket.connection.setup.timeout.ms` applies. Only [a proxy that resets connections](../../docs/internals/failover.md#a-proxy-that-resets-connections) can end the wait.

**Test,** expected to fail: `BrokerDepartureTest.releasesJavaAdminClientFromAnUnansweredHandshake`, in which a frozen broker has accepted the connection.
