# admin-1: A fenced broker's late commands restored a revoked ACL and an old password

Found by the independent test of administration. After a cut of 17 s, the first of two successful changes to an ACL, a
password, a quota or a topic took effect again.

Cause: That of [record-6](record-6-fenced-broker-applied-old-config-change.md). DeleteAcls and SCRAM changes also waited in a query, and built their command from the
state after the cut.

Fix: That of record-6. The connection and the original epoch are checked after every read, since a fresh version alone would
pass.

Tests: `StaleAdminRequestTest.dropsARequestWhoseConnectionClosedWhileItWaited` and `refusesARequestThatWaitedAcrossAFence`.
