# reports-1: an expired OAuth token kept its access

**State:** fixed.
**Test:** `ListenersTest.closesAConnectionWhenItsTokenExpiresByDefault`

A consumer read 57 records that were written 40 to 70 s after its token had expired. `SaslSession` used the expiry only with a positive
`kafka.connections.max.reauth.ms`. A session now always ends with its token, and a connection with its client certificate.
