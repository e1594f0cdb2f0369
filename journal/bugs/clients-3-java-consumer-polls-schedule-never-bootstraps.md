# clients-3: a Java consumer that polls on a schedule never bootstraps

**Found by** the independent test of the clients. With `poll(Duration.ZERO)` every 2.5 s on `kafka.bootstrap.port`, 40 polls returned nothing.

**Cause.** That port closed a Java client's connection after 1 to 2 idle seconds, even between ApiVersions and the first Metadata request.

**Fix.** The short timeout starts after the first Metadata response. A connection that never sends Metadata now lasts until the ordinary idle timeout.

**Test.** `BrokerIsolationTest.closesIdleBootstrapConnectionOfJavaClientOnlyAfterMetadata`, which fails without the fix. It replaces
`closesIdleBootstrapConnectionOfJavaClient`, which required the close before Metadata, and still requires it afterwards.
