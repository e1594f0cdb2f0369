# routing-5: a broker that no peer reaches is never evacuated

**State:** fixed.
**Test:** `PartialNetworkFaultTest.evacuatesABrokerThatAcceptsNoConnectionOfItsPeers`

**Found by** an independent tester of 0.4.0. While a firewall blocked one broker's RPC port, KafkaJS paused for the whole 60 s, and lost 326 records with `acks=0`.

**Cause.** A peer fault needed slow paths in both directions, and `PeerCuts` ignored a broker that no peer reaches.

**Fix.** A broker is also evacuated if at least two more of its probing peers cannot reach it than can. A peer that reaches nobody counts as if it could.
In a fleet of two, the faulty end is unknown, so `status` only warns.

**Script.** `routing/unreachable-rpc-port.py` of the bug reports held in one run, with an evacuation after 4.4 s and no loss.
