# rebootstrap-race: a Java client could lose a frozen broker from its metadata before its rebootstrap

**Found by** one failure of `MetadataProtocolTest.requestsOneRebootstrapOfJavaClientsOnlyAfterBrokerFreezes` on a busy machine.

**Cause.** Metadata waits for the probe of a fenced broker. The probe only queued the clients' notices on the network threads, so a response could
overtake its notice. A rebootstrap closes only the connections to brokers that the client still knows, so it then waited for its request timeout.

**Fix.** `SocketServer.requestMetadataRefresh` sets the notices in the calling thread, which also reaches connections that are changing threads.

**Test.** That test, which shows the race only by chance.
