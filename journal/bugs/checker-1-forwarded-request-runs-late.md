# checker-1, leads-1: a forwarded request runs long after its retry succeeded

**State:** fixed.
**Test:** `LateWriteTest`, for each API that changes state, and `model/forwarding.pml`

**Found by** the testers of recorded client histories and of untried leads, on `d57fd0fe`.

A forwarder was cut off with requests in flight, and answered them with retriable errors or repeated them at the next owner. After the cut, a committed offset fell from 200 to 100,
an old EndTxn committed the next transaction, and an old DeleteRecords removed 1,000 of 1,000 later records. Java and librdkafka were affected through a former coordinator.

**Cause.** The forwarder gave up after a timeout, and its kernel kept retransmitting. The receiver bound a tunnel to no epoch, and a former owner could return.

**Fix.** The forwarder holds a lost write until it is cancelled or its leader epoch has ended, and the receiver checks epochs and a permit. See [the decision](../decisions/late-forwarded-writes.md).

**Scripts:** `checker/forwarded-request-outlives-takeover.py`, `-executes-twice.py`, `-of-librdkafka.py` and `leads/forwarded-request-of-java.py` of the bug reports hold.
