# J44: a deleted user kept its open connections, and five documented limits

**State:** open. A deleted user is fixed. The rest breaks no promise.
**Expected-to-fail test:** None

**Found by** the review of the documents. A producer went on writing after its user was deleted, for as long as its connection lasted.

**Cause.** Only an authentication read the credentials. That kept the documented promise, but whoever deletes a user expects its access to end.

**Fix.** A PLAIN or SCRAM connection checks that its user still has a credential, before each request and once a second. Otherwise it closes.
Tokens and certificates have no stored user. adapters-6 extends this to a user that is created again.

**Cost.** One or two hash lookups for each request of such a connection. Requests with `acks=0` that have not started are dropped.

**Test.** `RevokedAccessTest`.

## The other statements

None of them breaks a promise of the documents at 8f42828f, and the brief says nothing on them.

| Statement | What was promised | Why it stays |
|---|---|---|
| Open connections outlive a changed password | A new password applies at the next authentication (security.md) | A user has one password for each mechanism, so closing would stop every client before it could get the new one. After a leak, delete the user |
| A broker without controllers keeps its old ACLs | Exactly that (security.md) | It cannot tell whether an ACL has changed. It could only refuse all clients, which would break that promise |
| No certificate revocation | Listed as not supported (security.md) | A revocation list needs a new setting and input, so it is a feature. A DENY ACL applies at the next request, except to a super user |
| The console ignores ACLs, and shows any topic's records, aborted ones too | Both, and that records need the operator's token (operations.md) | A token has no Kafka principal, so ACLs would need console users, a feature. `ConsoleApiTest.recordsNeedTheOperatorToken` checks the token |
| Backups in the bucket contain SCRAM hashes | That they do, salted (security.md) | A restore without them would lock out every user. Encrypting them needs a key that outlives all controllers, a feature. A reader of the bucket already has every record |
