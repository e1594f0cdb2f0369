# record-3: a fenced broker without a controller kept naming itself as the leader

**Found by** the independent check of recorded requests. 4 of 12 Java producers had not resumed 135 s after a takeover, because they
kept asking the former owner for Metadata.

**Cause.** Metadata came from the last view, whatever its age. So did FindCoordinator and the descriptions of settings and ACLs.

**Fix.** `StaleViewGuard` closes the connection if the view is over 3 s old and no fence read succeeds within 2 s. After an error
response, the client would ask the same broker again. The evidence is that of [record-7](record-7-former-owner-answered-fetch-stale-offsets.md).

**Failed attempt.** With only that, all producers resumed, but 10 of 20 consumers did not. A Java consumer reconnects to its leader
in order to fetch, and prefers an open or opening connection for Metadata. So ApiVersions is refused too, and without a wait once a fence
read has failed or is overdue.

**The age of descriptions.** A broker that loses only its controllers describes old settings and ACLs until its takeover fences it: after
10 s, or after 12 session timeouts if most brokers are cut off. If no standby can fence it, it cannot tell the cut from an outage of the
controllers, in which it must keep serving and enforce those ACLs, so it keeps describing them.

**Cost.** During a controller outage, a broker without a working WAL accepts no new client.

**Tests.** `IsolatedBrokerTest`, `FenceCheckTest`.
