# Java producers waited 30 s for a host that lost power and refused connections

**State:** fixed.
**Test:** `UnresponsiveBrokerDetectorTest.releasesTheClientsOfARefusingHostOnlyIfItsConnectionsAreHalfOpen`, `PeerPathProberTest`

**Found by** the third full run on separate machines. Broker 30 stopped answering the Java producers at second 397.6, and its partitions had new owners at 404. Those with
a request in flight stayed paused until 427.6, which is `request.timeout.ms`. No broker logged that it released clients, in that run or in the second, where Java happened to resume after 3.2 s.

**Cause.** That machine's power loss drops its connections without a reset, and its kernel refuses new ones at once. The other brokers took the refusal for a killed process, whose clients need no help.

**Fix.** After a refusal, a broker checks the connection with which it probes that peer. If that is still open 100 ms later and does not answer, the host did not close its connections, and the clients are released.

**Reproduction.** Three brokers ran in a network namespace, with two Java producers. A firewall rule dropped all packets from one broker's ports except the refusals, and the broker was killed 0.2 s later.
In one run each, writes paused for 30.1 s at `d57fd0fe` and for 1.1 s with the fix. A kill without the rule released no client.

```sh
nft "add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o tcp sport { $ports } tcp sequence != 0 drop"
```

In the fourth full run, 91 brokers released their clients after the same power loss, and Java's longest pause of the whole run was 3.3 s.

**Limit.** A broker whose own probe was reset before the fence no longer has that evidence. That is about a tenth of 120 brokers for each second until the fence, and all of a small fleet if the host returns within a second.
