# checker-2, routing-2: a resumed broker keeps its connections, and deletes later records

**State:** fixed.
**Test:** `WriterRejectionTest.reportsTheFenceOfABrokerWhoseWalHadAlreadyStopped`, `LateWriteTest.refusesAWriteOfAFencedForwarder`

**Found by** the testers of recorded client histories and of routing, on `d57fd0fe`.

A broker and its watchdog were paused. librdkafka's DeleteRecords timed out there and succeeded elsewhere. The broker resumed, registered again and forwarded the old request, which deleted all later records.

**Cause.** Only a writable WAL reported a fence. This one had already failed, because its volume was deleted, so nothing closed the connections.

**Fix.** `BrokerLog` also reports the end of the registration. That ends the `NodeEpoch`, to which every connection and tunnel is bound. Each request checks it before it starts and before it is forwarded.

**Scripts:** `checker/paused-broker-deletes-later-records.py` and `routing/broker-delayed-deletion.py` of the bug reports hold.
