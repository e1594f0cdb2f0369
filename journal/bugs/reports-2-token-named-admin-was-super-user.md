# reports-2: any token or certificate named admin was a super user

**State:** fixed.
**Test:** `ListenersTest.acceptsOnlyValidTokensAndExpiresSessionsThatDoNotReauthenticate`, `RevokedAccessTest.refusesCertificatesThatAreRevokedExpiredUntrustedOrNamedAdmin`

A token with `sub=admin` deleted a topic despite a DENY ACL, because the exemption depended only on the name. While `kafka.admin.password`
is set, such a token or certificate now fails authentication, unless `kafka.acl.super.users` lists `User:admin`.

The alternative was to accept the client without the exemption. Then two identities would share a name in ACLs, quotas and logs, and
every forwarded request would need a flag.
