# J44: access outlived a deleted user, a changed password and a revoked certificate

**State:** fixed.
**Test:** `RevokedAccessTest`, `ConsoleRecordsTest`

Only an authentication read the credentials. A connection now checks its own before each request, and once a second.

| Case | Decision | Rejected |
|---|---|---|
| A deleted user or a changed password | The connection compares the SCRAM credential that it proved with the stored one. This replaced the users' ids of adapters-6 | A grace period: a leaked password would work for that long, and a client that reconnects fails at once anyway. The second mechanism allows a rotation without an outage |
| A revoked certificate | A file of revocation lists. After each reload, an open connection verifies its chain once | The JDK's revocation checker: it needs a current list for every issuer, so an outdated file would lock out all clients |
| A broker without controllers | It keeps its last ACLs. If the controllers are down, none can change. If they run, they fence its WAL, and `FenceCheck` then stops its reads and its forwarding | A maximum age of the ACLs: an outage of the controllers would stop all clients |
| The console's operator token | The broker authorizes each read as `Console:operator` | `User:console`, which a token or certificate could claim; a Kafka login in the browser, which would need SASL on the controllers |

A broker that is cut off enforces old ACLs until its WAL is fenced, which needs another broker.
The credentials in backups are described in [controllers.md](../../docs/guides/controllers.md).
