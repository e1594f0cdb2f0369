# routing-8: readers cannot use `PORT+id`

**State:** fixed.
**Test:** `ListenerDefinitionTest`

**Found by** an independent tester of 0.4.0. A reader exited with `port out of range:1000014607`, or advertised that port.

**Cause.** It added its Kafka node id, which is 1,000,000,000 above the configured one.

**Fix.** It adds the configured id, and a sum above 65,535 is a configuration error.

**Script.** `routing/reader-listener-port.py` of the bug reports held in 2 of 2 runs.
