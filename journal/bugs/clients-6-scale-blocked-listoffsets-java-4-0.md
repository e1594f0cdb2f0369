# clients-6: a scale-in blocked `listOffsets()` of Java 4.0 to 4.3 for 60 s

**State:** client defect.
**Expected-to-fail test:** `BrokerDepartureTest.releasesJavaAdminClientFromItsCachedLeader`

**Found by** the independent test of the clients. A kill had the same effect.

**Cause.** The Admin client caches leaders without an expiry (KAFKA-20673). If the cached id has left, it requests the list of brokers every 100 ms until its timeout.
Only a request that was sent to that id makes it repeat the lookup. Listing the old address would not help, since an unsent call returns to the same id.

**Fix.** A connection of those versions that polls like this for 1 s gets one response in which the departed ids have the answering broker's address (`DepartedBrokerAliases`).
That connection closes 2 s later, so the client replaces the list. A connection does not name its node id. So all that this tenant and client id open in the next 10 s close
at the end of that time, or at a request whose answer describes one broker.

**Cost.** Those requests wait up to 10 s on a new connection, also in another process with the same tenant and client id. A listing of the waiting client that happens to
receive the one response times out (by reading).

**What remains**, by reading: a broker knows only the ids that it has seen since its start. A client that pauses for 10 s before it uses an alias, or an anonymous one
whose address changes, is not restricted, and could take this broker's answer for the departed one's.

**Tests.** `BrokerDepartureTest.releasesJavaAdminClientFromItsCachedLeader` fails without the fix. `DepartedBrokerAliasesTest` covers the evidence and the restriction.

**Undone,** because it caused the wrong answers of [departures-1](departures-1-java-admin-client-took-one-broker.md). The test with the real client is an expected failure.

## After 0.3.0

The text above describes 0.3.0. Forwarding cannot help, because the client sends its request to no broker, and a kill without any move has the same effect.
It could make things worse, since a polling client would never learn of a move. A draining broker therefore forwards nothing for Java clients.
By reading, a listener with the routing `home` avoids the failure in a scale-in.
