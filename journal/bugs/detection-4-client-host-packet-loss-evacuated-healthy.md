# detection-4: a client host with packet loss evacuated a healthy broker

**State:** open. See [detection-2](detection-2-client-power-loss-behind-nat-evacuates.md) and [detection-4](detection-4-client-host-packet-loss-evacuated-healthy.md).
**Expected-to-fail test:** `PartialNetworkFaultTest.keepsABrokerWhoseClientBehindNatHasFailed`

**Found by** the independent check of the fixes of [record-11](record-11-broker-cut-off-between-two-requests.md) and [J25](J25-three-kinds-network-fault-not-detected.md), which caused it. A host that lost 20% of its packets on all paths evacuated a broker in about a minute.

**Cause.** A few lost probes in a row counted as a cut, unless most of the host's paths failed at the same time.

**Fix.** `ClientLossHistory` keeps each path that failed and recovered for 60 s. The host's failures at other brokers then count only after 15 s.
If a broker reaches no host, the delay needs recoveries at two other brokers outside a common outage, so that one earlier fault does not delay its evacuation.

**Cost.** A real cut of such a host is detected about 15 s later.

**What remains.** A first loss that silences one path for about 4 s, before any other path has failed, gives the same reports as a cut, and still evacuates.
So does a retransmission backoff of over 15 s.

**Tests.** `PartialNetworkFaultTest.ignoresAHostWithLossOnAllPathsUntilOneIsCut` and `detectsACutFromAllHostsWithoutDelayAfterAShortOutage`, and `findings/detection/lossy_client_evacuates_broker.py`.
