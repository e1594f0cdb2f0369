# unlisted-14: unchecked revocation lists, and unencrypted credentials in backups

**State:** fixed.
**Test:** `RevocationListsTest`, `AccessChangeTest.storesNoNewCredentialWithoutAClusterSecret`

**Found by** the comparison of the documents with the code.

## Revocation lists

**Cause.** A list was only searched for the serial number. A forged list, or one whose renewal had stopped months ago, therefore admitted revoked clients.

**Fix.** If the file has lists of a certificate's issuer, one of them must be unexpired and signed by the key that signed the certificate. Otherwise the client is refused, and the broker logs the issuer.

| Option | Verdict |
|---|---|
| Refuse the file when it is loaded | The key of an intermediate issuer may be only in a client's chain. A refused reload would also keep the former trust file |
| The JDK's checker | It needs a list for every issuer |
| Check the lists of each client's chain | Chosen |

**Cost.** An expired list refuses that issuer's new connections, as in OpenSSL. [J44](J44-deleted-user-kept-open-connections-five.md) had rejected that, but the broker cannot know who has been revoked since.

## Backups

A restore has only the bucket and the settings, so the key must be a setting, and a cluster without `cluster.secret` has none. Omitting the credentials from backups would lose the users.
Such a cluster therefore refuses new SCRAM credentials. Existing ones can still be changed and deleted, since those are revocations; they are encrypted once a secret is set.
