# J44: access outlived a deleted user, a changed password and a revoked certificate

**State:** fixed.
**Test:** `RevokedAccessTest`, `ConsoleRecordsTest`, `AccessChangeTest.confirmsAChangeOnlyOnceEveryBrokerHasIt`, `ViewVersionsTest`

Only an authentication read the credentials. A connection now checks its own before each request, and once a second.

| Case | Decision | Rejected |
|---|---|---|
| A deleted user or a changed password | The connection compares the SCRAM credential that it proved with the stored one. This replaced the users' ids of adapters-6 | A grace period: a leaked password would work for that long, and a client that reconnects fails at once anyway. The second mechanism allows a rotation without an outage |
| A revoked certificate | A file of revocation lists. After each reload, an open connection verifies its chain once | The JDK's revocation checker: it needs a current list for every issuer, so an outdated file would lock out all clients |
| A broker without controllers | It keeps its last ACLs. If the controllers are down, none can change. If they run, they fence its WAL, and `FenceCheck` then stops its reads and its forwarding | A maximum age of the ACLs: an outage of the controllers would stop all clients |
| The console's operator token | The broker authorizes each read as `Console:operator` | `User:console`, which a token or certificate could claim; a Kafka login in the browser, which would need SASL on the controllers |

The credentials in backups are described in [controllers.md](../../docs/guides/controllers.md).

## A confirmed revocation was not enforced everywhere

A change was confirmed once the broker that received it had applied it. One that was cut off kept the former ACLs and passwords until its WAL was fenced.

A broker cannot tell that from an outage of the controllers, so it has to keep serving. The controller leader can tell, so the wait moved to the confirmation.
From feature level 3, CreateAcls, DeleteAcls and AlterUserScramCredentials succeed only once the leader's `ViewVersions` names nobody:

| May serve from a former view | Awaited until |
|---|---|
| A running broker | It has applied the change, or is fenced. [500 ms longer](revocations-1-cut-off-reader-served-after-a-revocation.md) if a reader relies on its view |
| A reader or a fenced broker | It has applied the change, or its last poll is 3.5 s old. A reader then compares its view with a broker's |
| The writer of a revoked WAL | The WAL has been fenced for 1 s |
| A node that has polled only the previous leader | The term is 3.5 s old |

After 20 s the request fails with `REQUEST_TIMED_OUT`, says that the change is committed, and names those nodes. A repetition that has nothing to change waits too.
Grants wait as well, because an ALLOW ACL can end the access that a resource without ACLs gives to all.

**Cost.** One more query for each change, and up to 3.5 s after a node's exit or an election. While a WAL cannot be fenced, changes take effect but are not confirmed.
