# J42: the warm-up had unauthenticated ports, and leaked direct memory

**Found by** an independent check of the warm-up, which saw two open Kafka ports on 127.0.0.1, and 5 to 13 MiB of direct memory that stayed
allocated. The leak detector named a shared read buffer.

**Cause and fix.** [guards-14](guards-14-warm-up-port-changed-real-broker.md) covers the ports. A network loop released its shared buffers only in a timer, which a
stopped loop does not run. It now also releases them at its shutdown. The remaining direct memory was not measured again.

**Cost.** None.

**Test.** `NetworkLoopTest.releasesItsSharedBuffersAtShutdown`.
