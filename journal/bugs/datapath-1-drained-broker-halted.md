# datapath-1: A drained broker halted instead of exiting

**State:** fixed.
**Test:** `BrokerMonitorTest.submitsNoTaskOnceItIsClosed`

No release had this bug. When the monitor lost its own thread, it also lost its `close`, and ran until the heartbeats' thread ended, which is
after the network threads. A sample in between ended a keepalive probe on a terminated thread, and the exception halted the process: 2 of 8
drains on a saturated host. The broker again closes the monitor first.

**Found by** the [independent test of the data path](../reports/new-data-path.md#find), with `tidelog fault-test --seed 77101` on `e22038a0`. That run ended with 4 halts in 25 drains.
