# J26: the loss of a zone on Ceph stalls clients

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the [measurement of a zone's loss](../runs/zone-loss.md). **This stays open.** Tracing it showed a further stall, which is fixed.

**What I ran.** One machine had Ceph with `failover.conf`, one monitor and three OSDs, three controllers and three brokers. One OSD, one controller and one broker with its
watchdog were frozen for 35 to 40 s under `tidelog bench` at 1 or 2 MB/s. I did not lose a monitor, and did not run zonal volumes. Every record was verified.

| Code | Load average | Slowest acknowledgement | Consumers | Commits | Consumers whose Metadata request went to the frozen broker |
|---|---|---|---|---|---|
| Before | 99 | 7.9 s | 30.5 s | 30.1 s | Not logged |
| Before | 78 | 8.7 s | 30.8 s | 30.0 s | 12 of 12 |
| Fixed | 89 | 11.6 s | 11.9 s | 30.2 s | 0 of 12 |
| Fixed | 106 | 7.1 s | 7.0 s | 30.0 s | 0 of 12 |

## What remains

In the first run, Ceph marked the OSD down after 6.2 s. A controller led 0.3 s later, and the takeover ended after a further 1.0 s. No acknowledgement is possible
before Ceph completes writes, so only shorter timeouts in Ceph would help. The commits wait for the Java client's `request.timeout.ms` at the frozen coordinator, which only
[a proxy](../../docs/internals/failover.md#a-proxy-that-resets-connections) can end. A zonal volume cannot be read while its zone is down, so serving its partitions would lose records.

## Consumers waited for 30 s

**Cause.** The fix of [record-3](record-3-fenced-broker-without-controller-kept-naming.md) closes a connection after 2 s without a controller and a fence read. While Ceph is stalled, that holds for every healthy broker.
A Java consumer then has one open connection, to the frozen broker, and sends its Metadata request there. The release did not close those connections.

**Fix.** A broker that any controller has answered within 6 s holds such requests for up to 15 s of a stalled fence read. It still answers none without evidence, and a failed read still closes at once.

**Cost.** A broker that is cut off, and whose volume hangs, closes connections up to 3 s later, or 13 s later if a controller is cut off with it.
A stall of over 15 s, as with Ceph's default timeouts, still closes them all.

**Tests.** `FenceCheckTest.waitsLongerForAStalledFenceReadWhileAControllerIsReachable`, `RpcControllerClientTest.hasContactOnlyAfterAControllerHasAnswered`.
